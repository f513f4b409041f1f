package isofarm.sandbox.linux;

/** Signal numbers of Linux. A signal set is a mask with the bit {@code signal - 1}. */
public final class Signals {
  public static final int SIGTRAP = 5;
  public static final int SIGABRT = 6;
  public static final int SIGBUS = 7;
  public static final int SIGKILL = 9;
  public static final int SIGSEGV = 11;
  public static final int SIGPIPE = 13;
  public static final int SIGALRM = 14;
  public static final int SIGCHLD = 17;
  public static final int SIGCONT = 18;
  public static final int SIGSTOP = 19;
  public static final int SIGTTOU = 22;
  public static final int SIGURG = 23;
  public static final int SIGWINCH = 28;
  public static final int SIGRTMIN = 32;
  public static final int SIGRTMAX = 64;

  private Signals() {}

  public static boolean isStopSignal(int signal) {
    return signal >= SIGSTOP && signal <= SIGTTOU;
  }

  public static boolean isMemoryFault(int signal) {
    return signal == SIGSEGV || signal == SIGBUS;
  }

  public static long getBit(int signal) {
    return 1L << (signal - 1);
  }
}
