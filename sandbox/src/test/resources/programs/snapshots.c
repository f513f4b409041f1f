/* Each case builds state, sleeps while the snapshot is taken, and then shows and changes that state. */
#include "check.h"
#include <dirent.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/stat.h>

static void wait_for_snapshot(void) { sleep(2); }

static int create_file(const char *name, const char *text) {
  int descriptor = open(name, O_RDWR | O_CREAT, 0644);
  write(descriptor, text, strlen(text));
  return descriptor;
}

static void show_file(int descriptor) {
  struct stat status;
  fstat(descriptor, &status);
  long length = pread(descriptor, buffer, 100, 0);
  printf("%.*s offset=%ld inode=%ld links=%ld mode=%o size=%ld blocks=%ld time=%ld.%ld hole=%ld\n", (int)length, buffer,
         lseek(descriptor, 0, SEEK_CUR), status.st_ino, status.st_nlink, status.st_mode, status.st_size, status.st_blocks,
         status.st_mtim.tv_sec, status.st_mtim.tv_nsec, lseek(dup(descriptor), 0, SEEK_HOLE));
}

static void show_directory(const char *name) {
  DIR *directory = opendir(name);
  for (struct dirent *entry; (entry = readdir(directory));) printf("%s %ld\n", entry->d_name, entry->d_ino);
}

CASE(deleted_files) {
  int deleted = create_file("deleted", "old"), memory = memfd_create("memory", 0);
  unlink("deleted");
  write(memory, "old", 3);
  char *mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0);
  wait_for_snapshot();
  show_file(deleted);
  puts(mapping);
  write(deleted, "new", 3);
  mapping[0] = 'n';
}

CASE(names_and_contents) {
  mkdir("directory", 0755);
  close(create_file("directory/first", "1"));
  int second = create_file("directory/second", "2");
  close(create_file("directory/third", "3"));
  link("directory/second", "link");
  symlink("directory/third", "symbolic");
  ftruncate(second, 1 << 20);
  show_directory("directory");
  wait_for_snapshot();
  show_directory("directory");
  show_directory(".");
  show_file(second);
  show_file(open("link", O_RDONLY));
  show_file(open("symbolic", O_RDONLY));
  pwrite(second, "x", 1, 4096);
  show_file(create_file("directory/fourth", "4"));
  rename("directory/third", "directory/second");
  unlink("directory/first");
  unlink("link");
  unlink("symbolic");
  chmod("directory/second", 0);
  chmod("directory", 0500);
}

CASE(renamed_directory) {
  mkdir("directory", 0755);
  int file = create_file("directory/file", "old");
  wait_for_snapshot();
  show_file(file);
  SHOW(rename("directory", "other"));
  show_directory("other");
}

CASE(shared_memory) {
  int file = create_file("mapped", "old");
  char *mappings[] = {mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0),
                      mmap(NULL, 64 << 20, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0),
                      shmat(shmget(7, 4096, IPC_CREAT | 0600), NULL, 0)};
  int late = create_file("late", "old");
  mappings[1][0] = mappings[2][0] = 1;
  wait_for_snapshot();
  char *late_mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, late, 0);
  printf("%d %d %d\n", mappings[0][0]++, mappings[1][0]++, mappings[2][0]++);
  printf("%d %d\n", mappings[1][32 << 20]++, late_mapping[0]++);
  struct shmid_ds status;
  SHOW(shmctl(shmget(7, 0, 0), IPC_STAT, &status));
  SHOW(status.shm_nattch);
  SHOW(shmctl(shmget(7, 0, 0), IPC_RMID, NULL));
  SHOW(shmget(7, 4096, IPC_CREAT | 0600));
}

CASE(locks) {
  int locked = create_file("locked", ""), range = create_file("range", ""), mapped = create_file("mapped", "x");
  flock(locked, LOCK_EX);
  lockf(range, F_LOCK, 10);
  flock(mapped, LOCK_EX);
  char *mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, mapped, 0);
  close(mapped);
  wait_for_snapshot();
  for (int round = 0; round < 2; round++) {
    pid_t child = fork();
    if (child == 0) {
      SHOW(flock(open("locked", O_RDWR), LOCK_EX | LOCK_NB));
      SHOW(lockf(open("range", O_RDWR), F_TLOCK, 1));
      SHOW(flock(open("mapped", O_RDWR), LOCK_EX | LOCK_NB));
      exit(0);
    }
    wait_for_status(child);
    close(locked);
    close(range);
    munmap(mapping, 4096);
  }
}

static void show_signal(int signal, siginfo_t *information, void *context) {
  printf("signal %d from %d, code %d, value %d\n", signal, information->si_pid, information->si_code, information->si_status);
}

CASE(children) {
  sigaction(SIGCHLD, &(struct sigaction){.sa_sigaction = show_signal, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
  int shared = create_file("shared", "a");
  pid_t children[3];
  for (int index = 0; index < 3; index++) {
    if ((children[index] = fork()) == 0) {
      if (index == 2) setpgid(0, children[1]);
      if (index == 1) setpgid(0, 0);
      sleep(index == 0 ? 3 : 100);
      printf("%d %d %d\n", getppid(), getpgrp(), getsid(0));
      write(shared, "b", 1);
      exit(5);
    }
    usleep(1000);
  }
  wait_for_snapshot();
  SHOW(waitpid(-1, NULL, WNOHANG));
  siginfo_t information;
  SHOW(waitid(P_PID, children[0], &information, WEXITED | WNOWAIT));
  SHOW(information.si_status);
  SHOW(kill(children[0], 0));
  SHOW(wait_for_status(children[0]));
  SHOW(kill(children[0], 0));
  show_file(shared);
  SHOW(kill(-children[1], SIGTERM));
  SHOW(wait_for_status(children[2]));
  SHOW(wait_for_status(children[1]));
  SHOW(wait(NULL));
  SHOW(kill(-1, 0));
}

static void *show_thread(void *name) {
  sigaltstack(&(stack_t){.ss_sp = buffer, .ss_size = 1 << 16}, NULL);
  prctl(PR_SET_NAME, name);
  int state = open("/proc/thread-self/stat", O_RDONLY);
  sigset_t set = block_signal(SIGUSR1);
  raise(SIGUSR1);
  wait_for_snapshot();
  char text[16];
  stack_t stack;
  prctl(PR_GET_NAME, text);
  sigaltstack(NULL, &stack);
  printf("%d %s %ld\n", gettid(), text, stack.ss_size);
  printf("%.*s\n", (int)pread(state, text, 12, 0), text);
  pthread_sigmask(SIG_UNBLOCK, &set, NULL);
  return NULL;
}

CASE(threads_and_signals) {
  sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = show_signal, .sa_flags = SA_SIGINFO}, NULL);
  sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = show_signal, .sa_flags = SA_SIGINFO}, NULL);
  sigset_t set = block_signal(SIGRTMIN);
  sigqueue(getpid(), SIGRTMIN, (union sigval){3});
  sigqueue(getpid(), SIGRTMIN, (union sigval){4});
  join_thread(start_thread(show_thread, "worker"));
  pthread_sigmask(SIG_UNBLOCK, &set, NULL);
}

CASE(fork_advice) {
  char *pages = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  pages[0] = pages[4096] = 1;
  madvise(pages, 4096, MADV_DONTFORK);
  madvise(pages + 4096, 4096, MADV_WIPEONFORK);
  wait_for_snapshot();
  printf("%d %d\n", pages[0], pages[4096]);
  pid_t child = fork();
  if (child == 0) exit(pages[4096]);
  SHOW(wait_for_status(child));
}

CASE(watches_and_flags) {
  int watcher = inotify_init1(0), ends[2];
  pipe(ends);
  mkdir("watched", 0755);
  inotify_rm_watch(watcher, inotify_add_watch(watcher, ".", IN_CREATE));
  inotify_add_watch(watcher, "watched", IN_CREATE);
  wait_for_snapshot();
  create_file("watched/file", "");
  SHOW(inotify_add_watch(watcher, ".", IN_DELETE));
  long length = read(watcher, buffer, 4096);
  for (struct inotify_event *event = (void *)buffer; (char *)event < buffer + length; event = (void *)(event->name + event->len))
    printf("%d %x\n", event->wd, event->mask);
  SHOW(fcntl(ends[0], F_GETFL));
  fcntl(ends[0], F_SETFL, O_NONBLOCK);
}

/* Neither of these can be restored, and neither may behave differently for that. */
CASE(refused_later_lock) {
  int locked = create_file("locked", ""), copy = dup(locked);
  wait_for_snapshot();
  flock(locked, LOCK_EX);
  close(locked);
  close(copy);
  exit(flock(open("locked", O_RDWR), LOCK_EX | LOCK_NB) != 0);
}

CASE(refused_closed_mapping) {
  int memory = memfd_create("memory", 0);
  ftruncate(memory, 8192);
  char *mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0);
  close(memory);
  wait_for_snapshot();
  exit(((char *)mremap(mapping, 4096, 8192, MREMAP_MAYMOVE))[4096]++);
}
