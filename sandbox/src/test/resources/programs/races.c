/* In most cases, one worker adds 1 to a counter after 10 ms and another after 20 ms. The program
 * prints 2, unless the first is suspended between its load and its store. */
#include "check.h"

#include <dlfcn.h>
#include <stdatomic.h>

static struct state {
  pthread_mutex_t mutex;
  atomic_int lock;
  volatile long counter;
} private_state, *state = &private_state;

static atomic_int global_counter;
static void (*increment)(void);

static inline __attribute__((always_inline)) void store_counter(long value) {
  pthread_mutex_lock(&state->mutex);
  state->counter = value;
  pthread_mutex_unlock(&state->mutex);
}

static void increment_with_mutex(void) {
  pthread_mutex_lock(&state->mutex);
  long value = state->counter;
  pthread_mutex_unlock(&state->mutex);
  store_counter(value + 1); /* The line of the race */
}

static void increment_with_atomic(void) {
  long value = state->counter;
  atomic_fetch_add(&global_counter, 1);
  state->counter = value + 1;
}

static void increment_with_call(void) {
  long value = state->counter;
  access("/", F_OK);
  state->counter = value + 1;
}

static void increment_plainly(void) { state->counter = state->counter + 1; }

static void increment_with_pausing_lock(void) {
  while (atomic_exchange(&state->lock, 1)) __builtin_ia32_pause();
  increment_with_atomic();
  state->lock = 0;
}

static void increment_with_yielding_lock(void) {
  while (atomic_exchange(&state->lock, 1)) sched_yield();
  increment_with_atomic();
  state->lock = 0;
}

static void *run_worker(void *number) {
  usleep(10000 * (long)number);
  increment();
  return NULL;
}

static void run_threads(void (*function)(void)) {
  pthread_t threads[2];
  increment = function;
  for (long index = 0; index < 2; index++) {
    pthread_create(&threads[index], NULL, run_worker, (void *)(index + 1));
  }
  for (int index = 0; index < 2; index++) pthread_join(threads[index], NULL);
  printf("%ld\n", state->counter);
}

static void run_processes(void (*function)(void)) {
  state = mmap(NULL, sizeof *state, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  increment = function;
  for (long number = 1; number <= 2; number++) {
    if (fork() == 0) _exit(run_worker((void *)number) != NULL);
  }
  while (wait(NULL) > 0) {}
  printf("%ld\n", state->counter);
}

CASE(mutex) { run_threads(increment_with_mutex); }
CASE(atomic) { run_threads(increment_with_atomic); }
CASE(system_call) { run_threads(increment_with_call); }
CASE(plain) { run_threads(increment_plainly); }
CASE(pausing_lock) { run_threads(increment_with_pausing_lock); }
CASE(yielding_lock) { run_threads(increment_with_yielding_lock); }
CASE(atomic_in_processes) { run_processes(increment_with_atomic); }
CASE(plain_in_processes) { run_processes(increment_plainly); }

CASE(blocked_signals) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  run_threads(increment_with_mutex);
}

/* This file is also built as a library. */
void run_in_library(void) { run_threads(increment_with_atomic); }

#ifdef LIBRARY
CASE(library) {
  usleep(1000);
  ((void (*)(void))dlsym(dlopen(LIBRARY, RTLD_NOW), "run_in_library"))();
}

/* Loads a temporary copy of the library and deletes it, as a JNI binding does. */
CASE(deleted_library) {
  if (system("cp " LIBRARY " /tmp/libextracted.so") != 0) exit(2);
  void *library = dlopen("/tmp/libextracted.so", RTLD_NOW);
  unlink("/tmp/libextracted.so");
  usleep(100000);
  ((void (*)(void))dlsym(library, "run_in_library"))();
}

/* Exits with 1 if data changes that lies where the library was, and equals its lock prefixes. */
CASE(unloaded_library) {
  void *library = dlopen(LIBRARY, RTLD_NOW);
  Dl_info info;
  dladdr(dlsym(library, "run_in_library"), &info);
  size_t size = ((char *)dlsym(library, "run_in_library") - (char *)info.dli_fbase | 4095) + 1;
  usleep(1000);
  dlclose(library);
  unsigned char *data = mmap(info.dli_fbase, size, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  memset(data, 0xf0, size);
  usleep(100000);
  exit(memchr(data, 0xcc, size) != NULL);
}

/* Moves its code to anonymous memory, as a server does to use huge pages. */
CASE(remapped_code) {
  extern char _init[], etext[];
  char *start = (char *)((long)_init & -4096);
  size_t size = (etext - start | 4095) + 1;
  usleep(1000);
  void *copy = mmap(NULL, size, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mremap(memcpy(copy, start, size), size, size, MREMAP_MAYMOVE | MREMAP_FIXED, start);
  dlopen(LIBRARY, RTLD_NOW);
  run_processes(increment_with_atomic);
}
#endif

static void *protected_page;

static void unprotect_page(int signal) { mprotect(protected_page, 4096, PROT_READ | PROT_WRITE); }

CASE(faulting_atomic) {
  protected_page = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  signal(SIGSEGV, unprotect_page);
  usleep(1000);
  atomic_fetch_add((atomic_int *)protected_page, 2);
  printf("%d\n", *(int *)protected_page);
}
