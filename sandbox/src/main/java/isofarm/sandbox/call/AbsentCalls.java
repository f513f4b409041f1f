package isofarm.sandbox.call;

import static isofarm.sandbox.linux.Errno.ENOSYS;
import static isofarm.sandbox.linux.Syscall.ADD_KEY;
import static isofarm.sandbox.linux.Syscall.BPF;
import static isofarm.sandbox.linux.Syscall.FACCESSAT2;
import static isofarm.sandbox.linux.Syscall.FANOTIFY_INIT;
import static isofarm.sandbox.linux.Syscall.GET_MEMPOLICY;
import static isofarm.sandbox.linux.Syscall.IO_SETUP;
import static isofarm.sandbox.linux.Syscall.IO_URING_ENTER;
import static isofarm.sandbox.linux.Syscall.IO_URING_REGISTER;
import static isofarm.sandbox.linux.Syscall.IO_URING_SETUP;
import static isofarm.sandbox.linux.Syscall.KCMP;
import static isofarm.sandbox.linux.Syscall.KEYCTL;
import static isofarm.sandbox.linux.Syscall.MBIND;
import static isofarm.sandbox.linux.Syscall.MIGRATE_PAGES;
import static isofarm.sandbox.linux.Syscall.MOVE_PAGES;
import static isofarm.sandbox.linux.Syscall.MQ_OPEN;
import static isofarm.sandbox.linux.Syscall.MSGGET;
import static isofarm.sandbox.linux.Syscall.NAME_TO_HANDLE_AT;
import static isofarm.sandbox.linux.Syscall.OPENAT2;
import static isofarm.sandbox.linux.Syscall.PERF_EVENT_OPEN;
import static isofarm.sandbox.linux.Syscall.PIDFD_GETFD;
import static isofarm.sandbox.linux.Syscall.PIDFD_OPEN;
import static isofarm.sandbox.linux.Syscall.PIDFD_SEND_SIGNAL;
import static isofarm.sandbox.linux.Syscall.PKEY_ALLOC;
import static isofarm.sandbox.linux.Syscall.PKEY_FREE;
import static isofarm.sandbox.linux.Syscall.PKEY_MPROTECT;
import static isofarm.sandbox.linux.Syscall.QUOTACTL;
import static isofarm.sandbox.linux.Syscall.REQUEST_KEY;
import static isofarm.sandbox.linux.Syscall.SCHED_GETATTR;
import static isofarm.sandbox.linux.Syscall.SCHED_SETATTR;
import static isofarm.sandbox.linux.Syscall.SET_MEMPOLICY;
import static isofarm.sandbox.linux.Syscall.USERFAULTFD;

/** The calls that fail with ENOSYS, as in a kernel that is older or was built without them. */
final class AbsentCalls {
  private AbsentCalls() {}

  static void registerHandlers(CallTable table) {
    table.addHandler(
        thread -> -ENOSYS,
        IO_URING_SETUP,
        IO_URING_ENTER,
        IO_URING_REGISTER,
        IO_SETUP,
        OPENAT2,
        PIDFD_OPEN,
        PIDFD_GETFD,
        PIDFD_SEND_SIGNAL,
        FANOTIFY_INIT,
        PERF_EVENT_OPEN,
        BPF,
        USERFAULTFD,
        GET_MEMPOLICY,
        SET_MEMPOLICY,
        MBIND,
        MOVE_PAGES,
        MIGRATE_PAGES,
        PKEY_ALLOC,
        PKEY_MPROTECT,
        PKEY_FREE,
        KEYCTL,
        ADD_KEY,
        REQUEST_KEY,
        QUOTACTL,
        NAME_TO_HANDLE_AT,
        SCHED_GETATTR,
        SCHED_SETATTR,
        MQ_OPEN,
        MSGGET,
        KCMP);
  }

  /** Whether {@code number} belongs to a call after Linux 5.8, all of which are absent too. */
  static boolean isNewCall(long number) {
    return number < 0 || number > FACCESSAT2.number;
  }
}
