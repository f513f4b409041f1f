/* restrict "CALL..." COMMAND...: runs COMMAND without privileges, and with EPERM for each CALL. */
#define _GNU_SOURCE
#include <errno.h>
#include <grp.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#define CALL(name) {#name, SYS_##name}
#define USER_ID 10001

int main(int count, char **arguments) {
  struct { const char *name; int number; } calls[] = {CALL(unshare), CALL(mount), CALL(personality), CALL(ptrace), CALL(seccomp)};
  struct sock_filter filter[16] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0)};
  int length = 1;
  for (int index = 0; index < sizeof calls / sizeof *calls; index++) {
    if (strstr(arguments[1], calls[index].name)) {
      filter[length++] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, calls[index].number, 0, 1);
      filter[length++] = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM);
    }
  }
  filter[length++] = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  if (geteuid() == 0 && (setgroups(0, NULL) || setgid(USER_ID) || setuid(USER_ID))) return 125;
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){length, filter})) return 126;
  execvp(arguments[2], arguments + 2);
  return 127;
}
