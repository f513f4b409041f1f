#include "check.h"
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <x86intrin.h>

static pid_t fork_idle_child(void) {
  pid_t pid = fork();
  while (pid == 0) pause();
  return pid;
}

CASE(wait_reports_exits_and_signals) {
  siginfo_t information;
  SHOW(wait(NULL));
  pid_t pid = fork();
  if (pid == 0) usleep(5000), _exit(3);
  SHOW(wait_for_status(pid));
  pid = fork_idle_child();
  SHOW(waitpid(pid, NULL, WNOHANG));
  SHOW(kill(pid, SIGTERM));
  SHOW(waitid(P_PID, pid, &information, WEXITED | WNOWAIT) ?: information.si_status);
  SHOW(kill(pid, SIGKILL));
  SHOW(wait_for_status(pid));
  if ((pid = fork()) == 0) kill(getpid(), SIGKILL);
  SHOW(wait_for_status(pid));
  if ((pid = fork()) == 0) abort();
  SHOW(wait_for_status(pid));
}

CASE(ignored_sigchld_reaps_children) {
  signal(SIGCHLD, SIG_IGN);
  if (fork() == 0) usleep(5000), _exit(0);
  SHOW(wait(NULL));
}

CASE(sigchld_ends_sigsuspend) {
  sigset_t empty;
  sigemptyset(&empty);
  block_signal(SIGCHLD);
  set_handler(SIGCHLD, count_signal, 0);
  if (fork() == 0) _exit(0);
  SHOW(sigsuspend(&empty));
  SHOW(signal_count);
}

CASE(spawn_and_vfork_wait_for_the_child) {
  pid_t pid;
  SHOW(posix_spawnp(&pid, "sh", NULL, NULL, (char *[]){"sh", "-c", "exit 4", NULL}, environ));
  SHOW(wait_for_status(pid));
  SHOW(posix_spawn(&pid, "./absent", NULL, NULL, (char *[]){"absent", NULL}, environ));
  start_interrupts(SA_RESTART);
  if ((pid = vfork()) == 0) usleep(30000), _exit(5);
  SHOW(wait_for_status(pid));
}

CASE(signal_reaches_a_process_group) {
  pid_t first = fork_idle_child(), second = fork_idle_child();
  SHOW(setpgid(first, first));
  SHOW(setpgid(second, first));
  SHOW(kill(-first, SIGTERM));
  SHOW(wait_for_status(first));
  SHOW(wait_for_status(second));
}

CASE(sigcont_reaches_a_running_process) {
  set_handler(SIGCONT, count_signal, 0);
  pid_t pid = fork_idle_child();
  SHOW(kill(getpid(), SIGCONT));
  SHOW(signal_count);
  SHOW(kill(pid, SIGCONT));
  usleep(5000);
  SHOW(kill(pid, SIGTERM));
  SHOW(wait_for_status(pid));
}

CASE(death_of_the_parent_sends_a_signal) {
  for (int signal = SIGKILL; signal <= SIGUSR1; signal++) {
    int ends[2], ready[2];
    pipe(ends), pipe(ready);
    if (fork() == 0) {
      if (fork() == 0) prctl(PR_SET_PDEATHSIG, signal), write(ready[1], "a", 1), pause();
      _exit(read(ready[0], buffer, 1));
    }
    close(ends[1]);
    SHOW(read(ends[0], buffer, 1));
  }
}

static void *join_main_thread(void *thread) {
  SHOW(join_thread((pthread_t)thread));
  exit(6);
}

CASE(first_thread_may_exit_before_the_others) {
  start_thread(join_main_thread, (void *)pthread_self());
  pthread_exit((void *)9);
}

static void *crash_thread(void *address) { return *(void *volatile *)address; }

CASE(crash_of_one_thread_ends_the_process) {
  pid_t pid = fork();
  if (pid == 0) start_thread(crash_thread, NULL), pause();
  SHOW(wait_for_status(pid));
}

static void *wait_for_signal(void *set) { return (void *)(long)sigwaitinfo(set, NULL); }

CASE(sigwait_takes_process_and_thread_signals) {
  sigset_t set = block_signal(SIGUSR1);
  SHOW(sigtimedwait(&set, NULL, &(struct timespec){0, MILLISECOND}));
  pthread_t thread = start_thread(wait_for_signal, &set);
  usleep(5000);
  kill(getpid(), SIGUSR1);
  SHOW(join_thread(thread));
  thread = start_thread(wait_for_signal, &set);
  pthread_kill(thread, SIGUSR1);
  SHOW(join_thread(thread));
}

CASE(real_time_signals_are_queued) {
  sigset_t set = block_signal(SIGRTMIN);
  siginfo_t information;
  for (int value = 1; value <= 3; value++) sigqueue(getpid(), SIGRTMIN, (union sigval){value});
  for (int index = 0; index < 4; index++) SHOW(sigtimedwait(&set, &information, &(struct timespec){0}) < 0 ? -1 : information.si_int);
}

CASE(signalfd_reads_pending_signals) {
  sigset_t set = block_signal(SIGUSR1);
  int descriptor = signalfd(-1, &set, SFD_NONBLOCK);
  SHOW(read(descriptor, buffer, 128));
  raise(SIGUSR1);
  SHOW(get_events(descriptor));
  SHOW(read(descriptor, buffer, 256));
  SHOW(get_events(descriptor));
  set = block_signal(SIGALRM);
  SHOW(signalfd(descriptor, &set, 0) == descriptor);
  fcntl(descriptor, F_SETFL, 0);
  ualarm(5000, 0);
  SHOW(read(descriptor, buffer, 128));
}

CASE(ignored_signal_does_not_interrupt) {
  signal(SIGALRM, SIG_IGN);
  ualarm(1000, 0);
  SHOW(usleep(20000));
}

CASE(rdtsc_keeps_a_blocked_fault_handler) {
  struct sigaction action;
  set_handler(SIGSEGV, count_signal, 0);
  sigset_t set = block_signal(SIGSEGV);
  SHOW(__rdtsc() != 0);
  sigaction(SIGSEGV, NULL, &action);
  sigprocmask(SIG_BLOCK, NULL, &set);
  SHOW(action.sa_handler == count_signal);
  SHOW(sigismember(&set, SIGSEGV));
}
