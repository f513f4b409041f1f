/* Executes each argument as one operation on the files of the working directory, and prints the
 * errors and short counts. A file is named by its path, and stays open once it has been used. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <stdlib.h>
#include <sys/mman.h>

#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

static char names[64][64];
static int descriptors[64], file_count;
static char *mapping;
static char buffer[1 << 20] __attribute__((aligned(4096)));

static int open_file(const char *name, int flags) {
  int descriptor = open(name, O_RDWR | flags, 0600);
  if (descriptor < 0 && errno == EISDIR) descriptor = open(name, O_RDONLY);
  strcpy(names[file_count], name);
  return descriptors[file_count++] = descriptor;
}

static int find_file(const char *name) {
  for (int index = file_count - 1; index >= 0; index--) {
    if (!strcmp(names[index], name)) return descriptors[index];
  }
  return open_file(name, 0);
}

static long execute_operation(const char *text) {
  char verb[32], name[64] = "", word[64] = "";
  long first = 0, second = 0;
  sscanf(text, "%s %s %s %ld %ld", verb, name, word, &first, &second);
#define IS(expected) (!strcmp(verb, expected))
  if (IS("create")) return open_file(name, O_CREAT | O_TRUNC);
  if (IS("open")) return open_file(name, strtol(word, NULL, 16));
  if (IS("write") || IS("append") || IS("writev")) {
    /* write NAME CHARACTER LENGTH OFFSET */
    memset(buffer, word[0], first);
    struct iovec parts[] = {{buffer, 0}, {buffer, first - 1}, {buffer, 1}};
    int descriptor = find_file(name);
    if (IS("append")) lseek(descriptor, 0, SEEK_END);
    long count = IS("append")   ? write(descriptor, buffer, first)
                 : IS("writev") ? pwritev(descriptor, parts, 3, second)
                                : pwrite(descriptor, buffer, first, second);
    if (count >= 0 && count < first) printf("%s: %ld\n", text, count);
    return count;
  }
  if (IS("create-unnamed")) {
    strcpy(names[file_count], name);
    return descriptors[file_count++] = open(".", O_RDWR | O_TMPFILE, 0600);
  }
  if (IS("append-flag") || IS("write-flag") || IS("write-sync")) {
    /* These repeat a short write. */
    int flags = IS("append-flag") ? RWF_APPEND : IS("write-sync") ? RWF_DSYNC : 0;
    memset(buffer, word[0], first);
    for (long total = 0, count; total < first; total += count) {
      struct iovec parts[] = {{buffer, (first - total) / 3}, {buffer, first - total - (first - total) / 3}};
      if ((count = pwritev2(find_file(name), parts, 2, flags == RWF_APPEND ? -1 : second + total, flags)) < 0) return -1;
    }
    return 0;
  }
  if (IS("put")) return write(find_file(name), memset(buffer, word[0], first), first);
  if (IS("copy")) return copy_file_range(find_file(name), &(off_t){0}, find_file(word), &second, first, 0);
  if (IS("truncate")) return ftruncate(find_file(name), atol(word));
  if (IS("truncate-path")) return truncate(name, atol(word));
  if (IS("fallocate")) return fallocate(find_file(name), atoi(word), second, first);
  if (IS("map")) return (long)(mapping = mmap(NULL, atol(word), PROT_READ | PROT_WRITE, MAP_SHARED, find_file(name), 0));
  if (IS("map-read")) return (long)(mapping = mmap(NULL, atol(word), PROT_READ, MAP_SHARED, find_file(name), 0));
  if (IS("protect")) return mprotect(mapping, atol(word), PROT_READ);
  if (IS("unprotect")) return mprotect(mapping, atol(word), PROT_READ | PROT_WRITE);
  if (IS("store")) return (long)memset(mapping + second, word[0], first);
  if (IS("store-in-child")) {
    if (fork() == 0) _exit(!memset(mapping + second, word[0], first));
    return wait(NULL);
  }
  if (IS("unmap")) return munmap(mapping, atol(word));
  if (IS("drop-pages")) return madvise(mapping, atol(word), MADV_DONTNEED);
  if (IS("drop-cache")) return posix_fadvise(find_file(name), 0, 0, POSIX_FADV_DONTNEED);
  if (IS("set-flags")) return fcntl(find_file(name), F_SETFL, strtol(word, NULL, 16));
  if (IS("set-attribute")) return fsetxattr(find_file(name), "user.test", word, strlen(word), 0);
  if (IS("remove-attribute")) return removexattr(name, "user.test");
  if (IS("create-segment")) return shmget(atoi(name), 4096, IPC_CREAT | IPC_EXCL | 0600);
  if (IS("create-semaphore")) return semget(atoi(name), 1, IPC_CREAT | IPC_EXCL | 0600);
  if (IS("touch")) return futimens(find_file(name), NULL);
  if (IS("close")) return close(find_file(name));
  if (IS("link-descriptor")) {
    sprintf(buffer, "/proc/self/fd/%d", find_file(name));
    return linkat(AT_FDCWD, buffer, AT_FDCWD, word, AT_SYMLINK_FOLLOW);
  }
  if (IS("msync")) return msync(mapping + first, atol(word), MS_SYNC);
  if (IS("fsync")) return fsync(find_file(name));
  if (IS("fdatasync")) return fdatasync(find_file(name));
  if (IS("write-back")) return sync_file_range(find_file(name), 0, 0, atoi(word));
  if (IS("syncfs")) return syncfs(find_file("."));
  if (IS("rename")) return rename(name, word);
  if (IS("exchange")) return renameat2(AT_FDCWD, name, AT_FDCWD, word, RENAME_EXCHANGE);
  if (IS("link")) return link(name, word);
  if (IS("symlink")) return symlink(name, word);
  if (IS("unlink")) return unlink(name);
  if (IS("mkdir")) return mkdir(name, 0700);
  if (IS("rmdir")) return rmdir(name);
  if (IS("chmod")) return chmod(name, strtol(word, NULL, 8));
  if (IS("fchmod")) return fchmod(find_file(name), strtol(word, NULL, 8));
  if (IS("sleep")) return usleep(1000 * atoi(name));
  if (IS("print")) return puts(name);
  if (IS("print-byte")) return pread(find_file(name), buffer, 4096, 0) < 0 ? -1 : printf("%c\n", buffer[0]);
  if (IS("print-file")) return printf("%.*s", (int)read(open(name, O_RDONLY), buffer, 4096), buffer);
  if (IS("print-attribute")) {
    long length = getxattr(name, "user.test", buffer, 64);
    return length < 0 ? -1 : printf("%.*s\n", (int)length, buffer);
  }
  if (IS("print-times")) {
    struct statx status;
    if (statx(AT_FDCWD, name, 0, STATX_BTIME | STATX_MTIME, &status)) return -1;
    return printf("%lld%09u %lld%09u\n", status.stx_btime.tv_sec, status.stx_btime.tv_nsec, status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec);
  }
  if (IS("print-clocks")) {
    struct timespec uptime;
    clock_gettime(CLOCK_MONOTONIC, &uptime);
    return printf("%ld %ld\n", uptime.tv_sec, time(NULL));
  }
  if (IS("print-type")) {
    struct statfs status;
    return statfs(name, &status) ? -1 : printf("%lx\n", status.f_type);
  }
  if (IS("print-status")) {
    struct stat status;
    int descriptor = find_file(name);
    fstat(descriptor, &status);
    return printf("%s: %ld %ld %o %ld\n", name, status.st_size, (long)status.st_nlink, status.st_mode, lseek(descriptor, 0, SEEK_CUR));
  }
  if (IS("print-links")) {
    struct stat status;
    fstat(find_file(name), &status);
    return printf("%ld\n", (long)status.st_nlink);
  }
  abort();
}

int main(int count, char **arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  for (int index = 1; index < count; index++) {
    if (execute_operation(arguments[index]) == -1) printf("%s: %s\n", arguments[index], strerrorname_np(errno));
  }
  return 0;
}
