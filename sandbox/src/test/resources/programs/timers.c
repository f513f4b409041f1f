#include "check.h"
#include <semaphore.h>
#include <sys/times.h>
#include <sys/timerfd.h>

static struct itimerspec create_period(long value, long interval) {
  return (struct itimerspec){create_timespec(interval), create_timespec(value)};
}

CASE(clocks_agree) {
  struct timeval now;
  struct timespec value;
  gettimeofday(&now, NULL);
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &value);
  SHOW(labs(now.tv_sec - time(NULL)) < 100 && labs(now.tv_sec - value.tv_sec) < 100);
  SHOW(labs(syscall(SYS_time, NULL) - time(NULL)) < 100);
  SHOW(clock_gettime(99, &value));
  SHOW(clock_getres(CLOCK_MONOTONIC, &value) ?: value.tv_sec);
  for (long start = times(NULL); times(NULL) == start;) continue;
  for (long start = get_time(CLOCK_MONOTONIC); get_time(CLOCK_MONOTONIC) < start + 5 * MILLISECOND;) continue;
  SHOW(get_time(CLOCK_PROCESS_CPUTIME_ID) > 0);
}

CASE(sleeps_last_until_their_deadline) {
  for (clockid_t clock = CLOCK_REALTIME; clock <= CLOCK_MONOTONIC; clock++) {
    long deadline = get_time(clock) + 10 * MILLISECOND;
    struct timespec request = create_timespec(deadline);
    SHOW(clock_nanosleep(clock, TIMER_ABSTIME, &request, NULL));
    SHOW(get_time(clock) >= deadline);
  }
  SHOW(nanosleep(&(struct timespec){0, 1000 * MILLISECOND}, NULL));
}

CASE(interrupted_sleep_reports_the_remainder) {
  struct timespec remainder = {0};
  start_interrupts(SA_RESTART);
  SHOW(nanosleep(&(struct timespec){1000}, &remainder));
  SHOW(remainder.tv_sec > 900);
}

CASE(alarm_and_setitimer_return_the_old_value) {
  struct itimerval old;
  SHOW(alarm(1000));
  SHOW(alarm(2000) > 900);
  setitimer(ITIMER_REAL, &(struct itimerval){{7, 0}, {3000, 0}}, &old);
  SHOW(old.it_value.tv_sec > 1900 && old.it_value.tv_sec <= 2000);
  getitimer(ITIMER_REAL, &old);
  SHOW(old.it_interval.tv_sec);
}

CASE(timerfd_counts_expirations) {
  for (clockid_t clock = CLOCK_REALTIME; clock <= CLOCK_MONOTONIC; clock++) {
    int descriptor = timerfd_create(clock, 0);
    long count, deadline = get_time(clock) + 10 * MILLISECOND;
    struct itimerspec period = create_period(deadline, 0);
    SHOW(get_events(descriptor));
    SHOW(timerfd_settime(descriptor, TFD_TIMER_ABSTIME, &period, NULL));
    SHOW(read(descriptor, &count, 8) + count);
    SHOW(get_time(clock) >= deadline);
    period = create_period(MILLISECOND, MILLISECOND);
    timerfd_settime(descriptor, 0, &period, NULL);
    usleep(20000);
    SHOW(read(descriptor, &count, 8) == 8 && count >= 10);
    SHOW(timerfd_gettime(descriptor, &period) ?: period.it_interval.tv_nsec);
    timerfd_settime(descriptor, 0, &(struct itimerspec){0}, NULL);
    SHOW(get_events(descriptor));
  }
}

CASE(posix_timer_sends_its_signal_and_value) {
  sigset_t set = block_signal(SIGRTMIN);
  struct itimerspec period = create_period(MILLISECOND, MILLISECOND);
  siginfo_t information;
  timer_t timer;
  SHOW(timer_create(CLOCK_MONOTONIC, &(struct sigevent){{42}, SIGRTMIN, SIGEV_SIGNAL}, &timer));
  timer_settime(timer, 0, &period, NULL);
  for (int index = 0; index < 3; index++) SHOW(sigwaitinfo(&set, &information) > 0 && information.si_code == SI_TIMER ? information.si_int : 0);
  SHOW(timer_gettime(timer, &period) ?: period.it_interval.tv_nsec);
  SHOW(timer_getoverrun(timer) >= 0);
  SHOW(timer_delete(timer));
  SHOW(timer_gettime(timer, &period));
}

CASE(posix_timers_queue_one_signal_each) {
  sigset_t set = block_signal(SIGRTMIN);
  struct itimerspec period = create_period(MILLISECOND, MILLISECOND);
  siginfo_t information;
  timer_t timer;
  int sum = 0;
  for (int value = 1; value <= 2; value++) {
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){{value}, SIGRTMIN, SIGEV_SIGNAL}, &timer);
    timer_settime(timer, 0, &period, NULL);
    usleep(20000);
  }
  for (int index = 0; index < 2; index++) sigwaitinfo(&set, &information), sum += information.si_int;
  SHOW(sum);
}

static void post_semaphore(union sigval value) { sem_post(value.sival_ptr); }

CASE(posix_timers_start_threads) {
  static sem_t semaphores[2];
  struct itimerspec period = create_period(MILLISECOND, 0);
  timer_t timer;
  for (int index = 0; index < 2; index++) {
    struct sigevent event = {{.sival_ptr = semaphores + index}, .sigev_notify = SIGEV_THREAD, .sigev_notify_function = post_semaphore};
    sem_init(semaphores + index, 0, 0);
    SHOW(timer_create(CLOCK_REALTIME, &event, &timer) ?: timer_settime(timer, 0, &period, NULL));
  }
  SHOW(sem_wait(semaphores) + sem_wait(semaphores + 1));
}

/* The idiom of compilers, which the sandbox replaces by a jump. The loop ends only if it yields. */
static volatile int is_counter_loop_done;

static void *end_counter_loop(void *argument) {
  is_counter_loop_done = 1;
  return NULL;
}

static unsigned long read_counter(void) {
  unsigned long low, high;
  __asm__ volatile("rdtsc; shl $32, %%rdx" : "=a"(low), "=d"(high));
  return high | low;
}

CASE(time_stamp_counter_advances_in_a_spin_loop) {
  unsigned long start = read_counter(), latest = start, is_ordered = 1;
  pthread_t thread = start_thread(end_counter_loop, NULL);
  for (int count = 0; count < 5000 || !is_counter_loop_done; count++) {
    unsigned long value = read_counter();
    is_ordered &= value >= latest;
    latest = value;
  }
  join_thread(thread);
  SHOW(is_ordered && latest > start);
}

static volatile int handler_overrun_count;

static void record_overruns(int signal, siginfo_t *information, void *context) {
  handler_overrun_count += information->si_overrun;
}

CASE(posix_timers_count_overruns) {
  sigset_t set = block_signal(SIGUSR1);
  struct itimerspec period = create_period(MILLISECOND, MILLISECOND);
  siginfo_t information;
  timer_t timer;
  timer_create(CLOCK_MONOTONIC, &(struct sigevent){{0}, SIGUSR1, SIGEV_SIGNAL}, &timer);
  timer_settime(timer, 0, &period, NULL);
  SHOW(timer_getoverrun(timer));
  usleep(30000);
  sigwaitinfo(&set, &information);
  SHOW(information.si_overrun >= 20 && information.si_overrun == timer_getoverrun(timer));
  sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = record_overruns, .sa_flags = SA_SIGINFO}, NULL);
  usleep(30000);
  sigsuspend(&(sigset_t){0});
  SHOW(handler_overrun_count >= 20);
}

CASE(cpu_clocks_stop_during_a_sleep) {
  clockid_t clocks[3] = {CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID};
  pthread_getcpuclockid(pthread_self(), clocks + 2);
  for (int index = 0; index < 3; index++) {
    for (long start = get_time(clocks[index]); get_time(clocks[index]) < start + MILLISECOND;) continue;
  }
  /* A hundredth of the sleep would exceed the limit, which any of three attempts may meet. */
  int is_stopped = 0;
  for (int attempt = 0; attempt < 3 && !is_stopped; attempt++) {
    long start = get_time(CLOCK_PROCESS_CPUTIME_ID);
    usleep(900000);
    is_stopped = get_time(CLOCK_PROCESS_CPUTIME_ID) - start < 8 * MILLISECOND;
  }
  SHOW(is_stopped);
}
