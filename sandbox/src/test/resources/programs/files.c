/* File metadata, the files that describe the machine, and transfers from files. */
#include "check.h"
#include <dirent.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/timex.h>

static long get_modification_time(const char *path) {
  struct stat status;
  stat(path, &status);
  return status.st_mtim.tv_sec * 1000 * MILLISECOND + status.st_mtim.tv_nsec;
}

/* Sleeps for longer than a tick of the kernel's coarse clock, before and after reading the time. */
static long separate_times(void) {
  usleep(30000);
  long time = get_time(CLOCK_REALTIME);
  usleep(30000);
  return time;
}

static const char *read_file(const char *path) {
  int descriptor = open(path, O_RDONLY);
  long length = read(descriptor, buffer, 65536);
  buffer[length < 0 ? 0 : length] = 0;
  close(descriptor);
  return buffer;
}

static int count_entries(const char *path) {
  int count = 0;
  DIR *directory = opendir(path);
  for (struct dirent *entry; directory && (entry = readdir(directory));) count += entry->d_name[0] != '.';
  return count;
}

static void *wait_for_byte(void *descriptor) { return (void *)read((long)descriptor, &(char){0}, 1); }

#define SHOW_TIME_OF(path, statement)                     \
  do {                                                    \
    long before = separate_times();                       \
    statement;                                            \
    long after = separate_times();                        \
    long time = get_modification_time(path);              \
    printf("%s: %d %d\n", #statement, time > before, time < after); \
  } while (0)

CASE(changes_set_the_modification_time) {
  int descriptor;
  SHOW_TIME_OF("directory", mkdir("directory", 0700));
  SHOW_TIME_OF("directory/a", descriptor = open("directory/a", O_RDWR | O_CREAT, 0600));
  SHOW_TIME_OF("directory/a", close(open("directory/a", O_RDWR | O_CREAT, 0600)));
  SHOW_TIME_OF("directory/a", write(descriptor, "a", 1));
  SHOW_TIME_OF("directory/a", pwrite(descriptor, "a", 1, 5));
  SHOW_TIME_OF("directory/a", pread(descriptor, buffer, 1, 0));
  SHOW_TIME_OF("directory/a", ftruncate(descriptor, 4096));
  SHOW_TIME_OF("directory/a", futimens(descriptor, NULL));
  SHOW_TIME_OF("directory/a", chmod("directory/a", 0640));
  SHOW_TIME_OF("directory/a", close(open("directory/a", O_WRONLY | O_TRUNC)));
  SHOW_TIME_OF("directory/b", rename("directory/a", "directory/b"));
  SHOW_TIME_OF("directory", unlink("directory/b"));
}

CASE(explicit_time_is_kept) {
  close(creat("file", 0600));
  utimes("file", (struct timeval[]){{5, 0}, {1000, 7}});
  SHOW(get_modification_time("file"));
}

CASE(extended_status) {
  struct statx extended;
  struct stat status;
  write(creat("file", 0640), "text", 4);
  SHOW(syscall(SYS_statx, AT_FDCWD, "file", 0, STATX_BASIC_STATS, &extended));
  stat("file", &status);
  printf("%llu %o %u\n", extended.stx_size, extended.stx_mode, extended.stx_nlink);
  SHOW(extended.stx_ino == status.st_ino && extended.stx_uid == status.st_uid);
  SHOW(extended.stx_mtime.tv_sec == status.st_mtim.tv_sec && extended.stx_mtime.tv_nsec == status.st_mtim.tv_nsec);
  SHOW(syscall(SYS_statx, AT_FDCWD, "absent", 0, STATX_BASIC_STATS, &extended));
  SHOW(syscall(SYS_statx, open("file", O_RDONLY), "", AT_EMPTY_PATH, STATX_SIZE, &extended));
}

CASE(process_files) {
  char path[64];
  int ends[2];
  pipe(ends);
  pthread_t thread = start_thread(wait_for_byte, (void *)(long)ends[0]);
  SHOW(atoi(strstr(read_file("/proc/self/status"), "\nPid:") + 5) == getpid());
  SHOW(atoi(strstr(buffer, "\nThreads:") + 9));
  SHOW(atoi(strstr(buffer, "\nVmRSS:") + 7) > 0);
  SHOW(count_entries("/proc/self/task"));
  sprintf(path, "/proc/%d", getpid());
  SHOW(access(path, F_OK));
  SHOW(atoi(read_file("/proc/self/stat")) == getpid());
  SHOW(strstr(read_file("/proc/self/io"), "write_bytes") != NULL);
  SHOW(strstr(read_file("/proc/self/limits"), "Max open files") != NULL);
  SHOW(strstr(read_file("/proc/self/smaps"), "Rss:") != NULL);
  SHOW(strstr(read_file("/proc/self/mountinfo"), " / / ") != NULL);
  SHOW(pthread_setname_np(thread, "name"));
  write(ends[1], "", 1);
  join_thread(thread);
  pid_t child = fork();
  if (child == 0) _exit(0);
  wait_for_status(child);
  sprintf(path, "/proc/%d", child);
  SHOW(access(path, F_OK));
  SHOW(stat(path, &(struct stat){0}));
}

CASE(machine_files) {
  const char *paths[] = {"/proc/stat", "/proc/uptime", "/proc/version", "/proc/vmstat", "/proc/mounts",
                         "/proc/filesystems", "/proc/net/dev", "/proc/sys/vm/overcommit_memory",
                         "/proc/sys/vm/max_map_count", "/proc/sys/net/core/somaxconn", "/proc/sys/fs/file-max",
                         "/proc/sys/kernel/osrelease", "/proc/sys/kernel/random/boot_id"};
  for (int index = 0; index < sizeof paths / sizeof *paths; index++) printf("%s %d\n", paths[index], *read_file(paths[index]) != 0);
  SHOW(strstr(read_file("/proc/meminfo"), "SwapTotal:") != NULL);
  char *first = strdup(read_file("/proc/sys/kernel/random/uuid"));
  SHOW(strlen(first));
  SHOW(strcmp(first, read_file("/proc/sys/kernel/random/uuid")) != 0);
  SHOW(access("/proc/absent", F_OK));
}

static void *count_bytes(void *descriptor) {
  long total = 0;
  static char bytes[65536];
  for (long length; (length = read((long)descriptor, bytes, sizeof bytes)) > 0;) total += length;
  return (void *)total;
}

CASE(file_is_sent_to_a_socket) {
  int ends[2], file = open("file", O_RDWR | O_CREAT, 0600);
  off_t offset = 2;
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  write(file, "abcdef", 6);
  SHOW(sendfile(ends[0], file, &offset, 3));
  SHOW(offset);
  SHOW(sendfile(ends[0], file, NULL, 3));
  lseek(file, 4, SEEK_SET);
  SHOW(sendfile(ends[0], file, NULL, 100));
  SHOW(lseek(file, 0, SEEK_CUR));
  SHOW(read(ends[1], buffer, 100));
  puts(buffer);
  SHOW(sendfile(ends[0], 99, NULL, 1));
  ftruncate(file, 9 << 20);
  pthread_t reader = start_thread(count_bytes, (void *)(long)ends[1]);
  for (offset = 0; sendfile(ends[0], file, &offset, 1 << 30) > 0;) continue;
  close(ends[0]);
  SHOW(join_thread(reader));
}

CASE(range_of_descriptors_is_closed) {
  int ends[2];
  pipe(ends);
  SHOW(syscall(SYS_close_range, ends[1], ~0U, 0));
  SHOW(read(ends[0], buffer, 1));
  SHOW(syscall(SYS_close_range, 9, 8, 0));
}

CASE(clock_state_is_readable) {
  struct timex state = {0};
  SHOW(adjtimex(&state) >= 0);
  SHOW(labs(state.time.tv_sec - time(NULL)) < 60);
}

static void *change_files(void *unused) {
  usleep(20000);
  int descriptor = creat("directory/a", 0600);
  write(descriptor, "a", 1);
  close(descriptor);
  rename("directory/a", "directory/b");
  unlink("directory/b");
  return NULL;
}

CASE(changes_are_notified) {
  int descriptor = inotify_init1(IN_CLOEXEC), byte_count, cookie = 0;
  mkdir("directory", 0700);
  SHOW(inotify_add_watch(descriptor, "absent", IN_CREATE));
  SHOW(inotify_add_watch(STDOUT_FILENO, "directory", IN_CREATE));
  SHOW(inotify_add_watch(descriptor, "directory", IN_CREATE | IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE | IN_MOVE | IN_DELETE));
  SHOW(get_events(descriptor));
  pthread_t thread = start_thread(change_files, NULL);
  SHOW(wait_for_events(descriptor, POLLIN));
  join_thread(thread);
  SHOW(inotify_rm_watch(descriptor, 1));
  SHOW(inotify_rm_watch(descriptor, 1));
  SHOW(read(descriptor, buffer, 8));
  ioctl(descriptor, FIONREAD, &byte_count);
  SHOW(read(descriptor, buffer, 40));
  SHOW(read(descriptor, buffer + 32, 4096) + 32 == byte_count);
  for (char *next = buffer; next < buffer + byte_count;) {
    struct inotify_event *event = (void *)next;
    printf("%d %x %d %d %s\n", event->wd, event->mask, event->cookie != 0, event->cookie == cookie, event->len ? event->name : "");
    cookie = event->cookie;
    next += sizeof *event + event->len;
  }
  SHOW(read(inotify_init1(IN_NONBLOCK), buffer, 64));
}

static int is_same_file(int first, int second) {
  struct stat a, b;
  fstat(first, &a), fstat(second, &b);
  return a.st_dev == b.st_dev && a.st_ino == b.st_ino;
}

/* grep prints nothing if its output is /dev/null, and cmp does not read two equal files. */
CASE(special_files_are_distinct) {
  int first[2], second[2], null = open("/dev/null", O_RDONLY);
  pipe(first), pipe(second);
  SHOW(is_same_file(STDOUT_FILENO, null));
  SHOW(is_same_file(open("/dev/zero", O_RDONLY), null));
  SHOW(is_same_file(first[0], second[0]));
  SHOW(is_same_file(first[0], first[1]));
  SHOW(system("echo text | grep x"));
}

static void *lock_mapped_file(void *argument) { return (void *)(long)flock(open("locked", O_RDWR), LOCK_EX); }

CASE(munmap_releases_the_flock_of_a_closed_descriptor) {
  int descriptor = open("locked", O_RDWR | O_CREAT, 0600);
  void *mapping = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);
  flock(descriptor, LOCK_EX);
  close(descriptor);
  pthread_t thread = start_thread(lock_mapped_file, NULL);
  usleep(20000);
  munmap(mapping, 4096);
  SHOW(join_thread(thread));
}

CASE(store_to_a_mapping_has_the_time_of_its_sync) {
  int descriptor = open("mapped", O_RDWR | O_CREAT, 0600);
  ftruncate(descriptor, 4096);
  char *mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  usleep(30000);
  *mapping = 1;
  msync(mapping, 1, MS_SYNC);
  long time = separate_times();
  SHOW(get_modification_time("mapped") < time);
}
