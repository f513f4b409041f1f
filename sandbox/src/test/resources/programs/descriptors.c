#include "check.h"
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/random.h>
#include <sys/select.h>
#include <sys/stat.h>
#include <sys/uio.h>

static int ends[2];

static void *write_later(void *unused) {
  usleep(50000);
  write(ends[1], "a", 1);
  return NULL;
}

static int wait_for_epoll(int epoll, int timeout) {
  struct epoll_event event;
  int count = epoll_wait(epoll, &event, 1, timeout);
  return count == 1 ? event.events : count;
}

static int control_epoll(int epoll, int operation, int descriptor, int events) {
  return epoll_ctl(epoll, operation, descriptor, &(struct epoll_event){events});
}

CASE(pipe_has_a_capacity_and_two_ends) {
  pipe2(ends, O_NONBLOCK);
  SHOW(read(ends[0], buffer, 1));
  SHOW(read(ends[1], buffer, 1));
  SHOW(write(ends[0], buffer, 1));
  SHOW(write(ends[1], buffer, sizeof buffer));
  SHOW(write(ends[1], buffer, 1));
  SHOW(get_events(ends[1]));
  int count;
  ioctl(ends[0], FIONREAD, &count);
  SHOW(count);
  SHOW(read(ends[0], buffer, 4096));
  SHOW(get_events(ends[1]));
  close(ends[1]);
  SHOW(get_events(ends[0]));
  SHOW(read(ends[0], buffer, sizeof buffer));
  SHOW(read(ends[0], buffer, 1));
  SHOW(get_events(ends[0]));
}

CASE(pipe_without_a_reader_kills_the_writer) {
  pipe(ends);
  close(ends[0]);
  SHOW(get_events(ends[1]));
  pid_t pid = fork();
  if (pid == 0) signal(SIGPIPE, SIG_DFL), write(ends[1], "a", 1), _exit(0);
  SHOW(wait_for_status(pid));
}

CASE(signal_ends_a_write_with_its_count_and_a_read_with_eintr) {
  pipe(ends);
  start_interrupts(0);
  SHOW(read(ends[0], buffer, 1));
  SHOW(write(ends[1], buffer, sizeof buffer));
}

CASE(signal_with_sa_restart_repeats_a_read_but_not_a_poll) {
  pipe(ends);
  start_interrupts(SA_RESTART);
  SHOW(poll(&(struct pollfd){ends[0], POLLIN}, 1, -1));
  start_thread(write_later, NULL);
  SHOW(read(ends[0], buffer, 9));
}

CASE(duplicates_share_the_file) {
  pipe(ends);
  int copies[] = {dup(ends[1]), fcntl(ends[1], F_DUPFD_CLOEXEC, 100), dup3(ends[1], 200, 0), dup2(ends[1], ends[1])};
  fcntl(dup(ends[0]), F_SETFL, O_NONBLOCK);
  for (int index = 0; index < 4; index++) {
    SHOW(read(ends[0], buffer, 1));
    SHOW(write(copies[index], "a", 1));
    SHOW(read(ends[0], buffer, 1));
    dup2(open("/dev/null", O_RDONLY), copies[index]);
  }
  SHOW(read(ends[0], buffer, 1));
  dprintf(open("/dev/stdout", O_WRONLY), "reopened\n");
}

CASE(execve_closes_marked_descriptors) {
  int input[2];
  pipe2(ends, O_CLOEXEC);
  pipe2(input, O_CLOEXEC);
  pid_t pid = fork();
  if (pid == 0) dup2(input[0], 0), execlp("cat", "cat", NULL);
  close(ends[1]);
  SHOW(read(ends[0], buffer, 1));
  write(input[1], "text\n", 5);
  close(input[1]);
  SHOW(wait_for_status(pid));
}

CASE(eventfd_counts) {
  for (int flags = 0; flags <= EFD_SEMAPHORE; flags++) {
    eventfd_t value;
    int descriptor = eventfd(1, EFD_NONBLOCK | flags);
    eventfd_write(descriptor, 1);
    SHOW(read(descriptor, buffer, 7));
    for (int index = 0; index < 3; index++) SHOW(eventfd_read(descriptor, &value) ?: value);
    SHOW(eventfd_write(descriptor, -2));
    SHOW(get_events(descriptor));
    SHOW(eventfd_write(descriptor, 1));
  }
}

CASE(epoll_has_level_edge_and_oneshot_modes) {
  int modes[] = {0, EPOLLET, EPOLLONESHOT};
  for (int index = 0; index < 3; index++) {
    int epoll = epoll_create1(0);
    pipe(ends);
    SHOW(control_epoll(epoll, EPOLL_CTL_ADD, ends[0], EPOLLIN | modes[index]));
    SHOW(wait_for_epoll(epoll, 5));
    pthread_t writer = start_thread(write_later, NULL);
    SHOW(wait_for_epoll(epoll, -1));
    join_thread(writer);
    SHOW(wait_for_epoll(epoll, 0));
    write(ends[1], "a", 1);
    SHOW(get_events(epoll));
    SHOW(wait_for_epoll(epoll, 0));
    SHOW(control_epoll(epoll, EPOLL_CTL_MOD, ends[0], EPOLLIN | modes[index]));
    SHOW(wait_for_epoll(epoll, 0));
    close(ends[0]);
    SHOW(wait_for_epoll(epoll, 0));
  }
}

CASE(epoll_checks_its_arguments) {
  int epoll = epoll_create(1);
  pipe(ends);
  SHOW(control_epoll(epoll, EPOLL_CTL_DEL, ends[1], 0));
  SHOW(control_epoll(epoll, EPOLL_CTL_ADD, ends[1], EPOLLOUT));
  SHOW(control_epoll(epoll, EPOLL_CTL_ADD, ends[1], EPOLLOUT));
  SHOW(control_epoll(epoll, EPOLL_CTL_ADD, open("file", O_CREAT | O_RDWR, 0600), EPOLLIN));
  SHOW(control_epoll(epoll, EPOLL_CTL_ADD, 999, EPOLLIN));
  SHOW(control_epoll(epoll, EPOLL_CTL_ADD, epoll, EPOLLIN));
  SHOW(control_epoll(ends[0], EPOLL_CTL_ADD, ends[1], EPOLLIN));
  SHOW(wait_for_epoll(ends[0], 0));
  SHOW(control_epoll(epoll, EPOLL_CTL_DEL, ends[1], 0));
  SHOW(wait_for_epoll(epoll, 0));
}

CASE(poll_and_select_cover_files_and_closed_descriptors) {
  pipe(ends);
  SHOW(get_events(open("file", O_CREAT | O_RDWR, 0600)));
  SHOW(get_events(999));
  SHOW(get_events(-1));
  fd_set readable, writable;
  FD_ZERO(&readable);
  FD_ZERO(&writable);
  FD_SET(ends[0], &readable), FD_SET(ends[1], &writable);
  SHOW(select(ends[1] + 1, &readable, &writable, NULL, NULL));
  SHOW(FD_ISSET(ends[0], &readable) * 2 + FD_ISSET(ends[1], &writable));
  struct timeval timeout = {0, 5000};
  FD_SET(ends[0], &readable);
  SHOW(select(ends[0] + 1, &readable, NULL, NULL, &timeout));
  SHOW(timeout.tv_usec);
  FD_SET(50, &readable);
  SHOW(select(51, &readable, NULL, NULL, &timeout));
}

CASE(waits_with_a_temporary_mask_run_the_handler) {
  sigset_t empty, current;
  sigemptyset(&empty);
  block_signal(SIGUSR1);
  set_handler(SIGUSR1, count_signal, SA_RESTART);
  raise(SIGUSR1);
  SHOW(ppoll(NULL, 0, NULL, &empty));
  raise(SIGUSR1);
  SHOW(pselect(0, NULL, NULL, NULL, NULL, &empty));
  raise(SIGUSR1);
  SHOW(epoll_pwait(epoll_create(1), (void *)buffer, 1, -1, &empty));
  raise(SIGUSR1);
  SHOW(ppoll(&(struct pollfd){open("/dev/null", O_RDONLY), 0}, 1, NULL, &empty));
  SHOW(signal_count);
  sigprocmask(SIG_BLOCK, NULL, &current);
  SHOW(sigismember(&current, SIGUSR1) * 2 + sigismember(&current, SIGUSR2));
}

static int lock_file(int kind, int is_blocking) {
  int descriptor = open("lock", O_CREAT | O_RDWR, 0600), commands[] = {0, 0, F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW};
  int result = kind ? fcntl(descriptor, commands[2 * kind + is_blocking], &(struct flock){F_WRLCK})
                    : flock(descriptor, is_blocking ? LOCK_EX : LOCK_EX | LOCK_NB);
  return result ?: descriptor;
}

CASE(file_locks_block_until_a_close_an_unlock_or_an_exit) {
  for (int index = 0; index < 9; index++) {
    int kind = index / 3, done[2];
    pipe(ends), pipe(done);
    pid_t pid = fork();
    if (pid == 0) {
      int descriptor = lock_file(kind, 0);
      write(ends[1], "a", 1);
      read(done[0], buffer, 1);
      usleep(5000);
      if (index % 3 == 0) _exit(0);
      if (index % 3 == 1) close(descriptor);
      else if (kind == 0) flock(descriptor, LOCK_UN);
      else fcntl(descriptor, kind == 1 ? F_SETLK : F_OFD_SETLK, &(struct flock){F_UNLCK});
      pause();
    }
    read(ends[0], buffer, 1);
    SHOW(lock_file(kind, 0));
    write(done[1], "a", 1);
    SHOW(close(lock_file(kind, 1)));
    kill(pid, SIGKILL);
    wait_for_status(pid);
  }
}

static int lock_byte(int descriptor, int offset) {
  return fcntl(descriptor, F_SETLKW, &(struct flock){F_WRLCK, SEEK_SET, offset, 1}) ? errno : 0;
}

CASE(deadlock_of_range_locks_fails_one_process) {
  int descriptor = open("lock", O_CREAT | O_RDWR, 0600);
  pipe(ends);
  lock_byte(descriptor, 0);
  pid_t pid = fork();
  if (pid == 0) lock_byte(descriptor, 1), write(ends[1], "a", 1), _exit(lock_byte(descriptor, 0));
  read(ends[0], buffer, 1);
  int error = lock_byte(descriptor, 1);
  close(descriptor);
  SHOW(error + (wait_for_status(pid) >> 8));
}

CASE(regular_files_keep_their_data) {
  int descriptor = open("data", O_CREAT | O_TRUNC | O_RDWR, 0600);
  struct stat status;
  SHOW(pwrite(descriptor, "abc", 3, 5000));
  SHOW(fdatasync(descriptor));
  SHOW(rename("data", "renamed"));
  SHOW(stat("renamed", &status) ?: status.st_size);
  SHOW(stat("data", &status));
  pipe(ends);
  SHOW(fsync(ends[0]));
  SHOW(fsync(999));
  SHOW(open((char *)8, O_RDONLY));
}

CASE(regular_files_accept_flags_and_copies) {
  int source = open("source", O_CREAT | O_TRUNC | O_RDWR, 0600);
  int copy = open("copy", O_CREAT | O_TRUNC | O_RDWR, 0600);
  SHOW(pwritev2(source, &(struct iovec){"abc", 3}, 1, 0, RWF_DSYNC));
  SHOW(copy_file_range(source, NULL, copy, NULL, 3, 0));
  SHOW(preadv2(copy, &(struct iovec){buffer, 9}, 1, 0, RWF_HIPRI));
  puts(buffer);
  pipe(ends);
  SHOW(pwritev2(ends[1], &(struct iovec){"de", 2}, 1, -1, 0));
  SHOW(preadv2(ends[0], &(struct iovec){buffer, 9}, 1, -1, 0));
  SHOW(copy_file_range(source, &(off64_t){0}, ends[1], NULL, 3, 0));
}

CASE(random_sources_give_different_bytes) {
  long values[3];
  SHOW(getrandom(values, 8, 0));
  SHOW(getrandom(values + 1, 8, 0));
  SHOW(read(open("/dev/urandom", O_RDONLY), values + 2, 8));
  SHOW(values[0] != values[1] && values[1] != values[2]);
}

static volatile int state_descriptor, is_running = 1;

static char wait_for_state(char expected) {
  char *state;
  do usleep(1000), pread(state_descriptor, buffer, 999, 0);
  while (!(state = strrchr(buffer, ')')) || state[2] != expected);
  return state[2];
}

static void *run_and_sleep(void *unused) {
  state_descriptor = open("/proc/thread-self/stat", O_RDONLY);
  read(ends[0], &unused, 1);
  while (is_running) sched_yield();
  pause();
}

CASE(open_stat_file_follows_the_state_of_its_thread) {
  pipe(ends);
  start_thread(run_and_sleep, NULL);
  SHOW(wait_for_state('S'));
  write(ends[1], "a", 1);
  SHOW(wait_for_state('R'));
  is_running = 0;
  SHOW(wait_for_state('S'));
}

CASE(proc_knows_the_own_pid) {
  char path[64];
  sprintf(path, "/proc/%d/exe", getpid());
  readlink(path, buffer, 999);
  puts(strrchr(buffer, '/'));
  puts(strrchr(realpath("/proc/self/exe", NULL), '/'));
}
