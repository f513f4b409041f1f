package isofarm.target.syscall;

import isofarm.base.InconclusiveException;

/** This machine does not let isofarm intercept the target's system calls. */
final class InterceptionException extends InconclusiveException {
  private static final long serialVersionUID = 1;

  InterceptionException(String cause) {
    super(
        "cannot intercept the target's system calls: "
            + cause
            + "; slow-disk, power-loss, and partition without {proxies:NAME} need Linux 5.19 on x86-64, glibc 2.34, seccomp(2), and ptrace access to the target (in a container, CAP_SYS_PTRACE)");
  }
}
