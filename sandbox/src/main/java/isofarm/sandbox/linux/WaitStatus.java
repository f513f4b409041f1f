package isofarm.sandbox.linux;

/** Decodes the status of wait4(2). */
public final class WaitStatus {
  public static final int EVENT_NONE = 0;
  public static final int EVENT_EXEC = 4;
  public static final int EVENT_EXIT = 6;
  public static final int EVENT_SECCOMP = 7;
  private static final int EVENT_FORK = 1;
  private static final int EVENT_CLONE = 3;
  private static final int SYSCALL_STOP_SIGNAL = 0x85;

  private WaitStatus() {}

  public static boolean isTermination(int status) {
    return (status & 0x7f) != 0x7f;
  }

  /** Returns 0 if the process has called exit. */
  public static int getTerminationSignal(int status) {
    return status & 0x7f;
  }

  /** Returns the exit code as a shell reports it: 128 + the signal, if one ended the process. */
  public static int getExitCode(int status) {
    int signal = getTerminationSignal(status);
    return signal == 0 ? getStopSignal(status) : 128 + signal;
  }

  /** Returns the siginfo_t that reports the termination of a child with {@code status}. */
  public static byte[] encodeInformation(int pid, int userId, int status) {
    int signal = getTerminationSignal(status);
    return Libc.getBytes(
        Libc.createStructure(128)
            .putInt(0, Signals.SIGCHLD)
            .putInt(
                8, signal == 0 ? 1 /* CLD_EXITED */ : (status & 0x80) == 0 ? 2 /* CLD_KILLED */ : 3)
            .putInt(16, pid)
            .putInt(20, userId)
            .putInt(24, signal == 0 ? getStopSignal(status) : signal));
  }

  public static int getEvent(int status) {
    return status >>> 16;
  }

  public static int getStopSignal(int status) {
    return (status >> 8) & 0xff;
  }

  static boolean isSignalStop(int status, int signal) {
    return status >>> 8 == signal;
  }

  static boolean isSyscallStop(int status) {
    return getStopSignal(status) == SYSCALL_STOP_SIGNAL;
  }

  static boolean isChildEvent(int status) {
    return getEvent(status) >= EVENT_FORK && getEvent(status) <= EVENT_CLONE;
  }
}
