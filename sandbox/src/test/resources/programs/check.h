/* The frame of a program with named cases. Without an argument it lists them. A case prints what
 * it observes, and must print the same text on every run on a real kernel, however busy. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MILLISECOND 1000000L

/* Prints an expression and its value, or its errno if the value is -1. */
#define SHOW(expression) show_result(#expression, (long)(expression))

#define CASE(name)                                                                       \
  static void name(void);                                                                \
  __attribute__((constructor)) static void add_##name(void) {                            \
    cases[case_count++] = (struct test_case){#name, name};                               \
  }                                                                                      \
  static void name(void)

static struct test_case { const char *name; void (*function)(void); } cases[64];
static int case_count;
static char buffer[1 << 20];
static volatile sig_atomic_t signal_count;

static void show_result(const char *text, long value) {
  if (value == -1) printf("%s = %s\n", text, strerrorname_np(errno));
  else printf("%s = %ld\n", text, value);
}

static long get_time(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000 * MILLISECOND + time.tv_nsec;
}

static struct timespec create_timespec(long nanos) {
  return (struct timespec){nanos / 1000000000, nanos % 1000000000};
}

/* Returns the events of descriptor once one of events is ready. */
static int wait_for_events(int descriptor, int events) {
  poll(&(struct pollfd){descriptor, events}, 1, -1);
  struct pollfd entry = {descriptor, POLLIN | POLLOUT | POLLRDHUP};
  poll(&entry, 1, 0);
  return entry.revents;
}

static int get_events(int descriptor) {
  struct pollfd entry = {descriptor, POLLIN | POLLOUT | POLLRDHUP};
  poll(&entry, 1, 0);
  return entry.revents;
}

static void count_signal(int signal) { signal_count++; }

static void set_handler(int signal, void (*handler)(int), int flags) {
  sigaction(signal, &(struct sigaction){.sa_handler = handler, .sa_flags = flags}, NULL);
}

static sigset_t block_signal(int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  pthread_sigmask(SIG_BLOCK, &set, NULL);
  return set;
}

/* Sends SIGALRM every 10 ms, so that one arrives during the next blocking call. */
static void start_interrupts(int flags) {
  set_handler(SIGALRM, count_signal, flags);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 10000}, {0, 10000}}, NULL);
}

static pthread_t start_thread(void *(*function)(void *), void *argument) {
  pthread_t thread;
  pthread_create(&thread, NULL, function, argument);
  return thread;
}

static long join_thread(pthread_t thread) {
  void *result;
  pthread_join(thread, &result);
  return (long)result;
}

static int wait_for_status(pid_t pid) {
  int status;
  return waitpid(pid, &status, 0) == pid ? status & ~0x80 : -1;
}

int main(int count, char **arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  for (int index = 0; index < case_count; index++) {
    if (count == 1) puts(cases[index].name);
    else if (!strcmp(arguments[1], cases[index].name)) cases[index].function();
  }
  return 0;
}
