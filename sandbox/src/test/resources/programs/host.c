/* Cases whose output would differ between runs, or that the sandbox refuses. */
#include "check.h"
#include <cpuid.h>
#include <sys/auxv.h>
#include <sys/ptrace.h>
#include <sys/random.h>
#include <sys/stat.h>

static int order[40], order_length;

CASE(entropy) {
  unsigned long values[5], eax, ebx, ecx, edx;
  getrandom(values, 8, 0);
  read(open("/dev/urandom", O_RDONLY), values + 1, 8);
  memcpy(values + 2, (void *)getauxval(AT_RANDOM), 8);
  asm volatile("1: rdrand %%r9; jnc 1b; mov %%r9, %0" : "=r"(values[3]) : : "r9");
  asm volatile("1: rdseed %k0; jnc 1b" : "=r"(values[4]));
  for (int index = 0; index < 5; index++) printf("%lx\n", values[index]);
}

CASE(machine) {
  unsigned eax, ebx, ecx, edx, core;
  __cpuid(1, eax, ebx, ecx, edx);
  printf("apic %d, rdrand %d, ", ebx >> 24, ecx >> 30 & 1);
  printf("counter %lld, ", __builtin_ia32_rdtscp(&core) / 1000000000);
  printf("cpu %d %d of %ld, pid %d, time %ld\n", core, sched_getcpu(), sysconf(_SC_NPROCESSORS_ONLN), getpid(), time(NULL));
}

CASE(frequencies) {
  static const unsigned leaves[] = {0x15, 0x16, 0x40000010};
  for (int index = 0; index < 3; index++) {
    unsigned eax, ebx, ecx, edx;
    __cpuid(leaves[index], eax, ebx, ecx, edx);
    printf("%u ", eax | ebx | ecx);
  }
}

CASE(generated_time_stamp) {
  /* rdtsc; mov eax, edx; ret */
  void *code = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(code, "\x0f\x31\x89\xd0\xc3", 5);
  printf("%d\n", ((int (*)(void))code)());
}

/* The bytes of rdtsc, as data between functions and as an operand. */
asm(".text; table: .byte 0x0f, 0x31, 0x0f, 0xa2");
extern const unsigned table;

CASE(code_constants) {
  volatile unsigned operand = 0xa20f310f;
  printf("%x %x\n", table, operand);
}

static void *append_number(void *number) {
  for (int count = 0; count < 10; count++) order[order_length++] = (long)number, access("/", F_OK);
  return NULL;
}

CASE(thread_order) {
  pthread_t threads[4];
  for (long index = 0; index < 4; index++) threads[index] = start_thread(append_number, (void *)index);
  for (int index = 0; index < 4; index++) join_thread(threads[index]);
  for (int index = 0; index < 40; index++) printf("%d", order[index]);
}

static void *call_forever(void *unused) {
  for (;;) access("/", F_OK);
}

CASE(longest_delay) {
  long longest = 0;
  for (int index = 0; index < 8; index++) start_thread(call_forever, NULL);
  for (int index = 0; index < 50; index++) {
    long start = get_time(CLOCK_MONOTONIC);
    usleep(1);
    if (get_time(CLOCK_MONOTONIC) - start > longest) longest = get_time(CLOCK_MONOTONIC) - start;
  }
  printf("%ld", longest);
}

CASE(absent_calls) {
  SHOW(syscall(SYS_io_uring_setup, 1, buffer));
  SHOW(syscall(SYS_io_setup, 1, buffer));
  SHOW(syscall(9999));
}

CASE(unsupported_call) { ptrace(PTRACE_PEEKDATA, getpid(), 0, 0); }

CASE(blocking_call) {
  mkfifo("fifo", 0600);
  open("fifo", O_RDONLY);
}
