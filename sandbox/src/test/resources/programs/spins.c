/* Each case spins until another thread sets a flag after a sleep. */
#include "check.h"
#include <x86intrin.h>

static volatile int flag;
static int delay_micros = 2000;

static void *set_flag(void *unused) {
  usleep(delay_micros);
  flag = 1;
  return NULL;
}

#define SPIN_CASE(name, statement) \
  CASE(name) {                     \
    start_thread(set_flag, NULL);  \
    statement;                     \
    SHOW(flag);                    \
  }

SPIN_CASE(plain_loop, while (!flag) continue)
SPIN_CASE(counting_loop, for (volatile long count = 0; !flag; count++) continue)
SPIN_CASE(pause_loop, for (volatile long count = 0; !flag; count++) _mm_pause())
SPIN_CASE(untraced_call_loop, while (!flag) getuid())
SPIN_CASE(time_stamp_loop, while (!flag) __rdtsc())
SPIN_CASE(clock_loop, while (!flag) get_time(CLOCK_MONOTONIC))
SPIN_CASE(yield_loop, while (!flag) sched_yield())

/* The lock of x86-64 glibc is free at the value 1, which set_flag stores. */
SPIN_CASE(library_loop, pthread_spin_lock(&flag); flag = 1)

static void spin_in_generated_code(void) {
  /* 1: cmp dword ptr [rdi], 0; je 1b; ret */
  void *code = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(code, "\x83\x3f\x00\x74\xfb\xc3", 6);
  ((void (*)(volatile int *))code)(&flag);
}

SPIN_CASE(generated_loop, spin_in_generated_code())

/* Like a JIT compiler, runs one loop at several addresses, one after another. */
CASE(moving_loop) {
  for (int index = 0; index < 6; index++) {
    flag = 0;
    start_thread(set_flag, NULL);
    spin_in_generated_code();
  }
  SHOW(flag);
}

static void *run_generated_loop(void *unused) {
  spin_in_generated_code();
  return NULL;
}

CASE(concurrent_loops) {
  for (int index = 0; index < 5; index++) start_thread(run_generated_loop, NULL);
  pause();
}

/* The value stays odd, and does not repeat for 2^62 iterations. */
CASE(endless_computation) {
  for (unsigned long value = 1; value != 0; value = value * 6364136223846793005 + 2) continue;
}

/* Ends after ITERATION_COUNT iterations. */
CASE(counted_computation) {
  unsigned long count = strtoul(getenv("ITERATION_COUNT"), NULL, 10);
  for (unsigned long index = 0; index < count; index++) __asm__ volatile("" : "+r"(index));
}

CASE(long_counting_loop) {
  delay_micros = 3000000;
  start_thread(set_flag, NULL);
  for (unsigned long value = 1; !flag; value = value * 6364136223846793005 + 2) __asm__ volatile("" : "+r"(value));
  SHOW(flag);
}

CASE(endless_wait) {
  while (!flag) continue;
}

/* Not a spin: it is probed several times, and ends by itself. */
SPIN_CASE(computation, for (volatile long count = 0; count < 150000000; count++) continue; while (!flag) usleep(100))
