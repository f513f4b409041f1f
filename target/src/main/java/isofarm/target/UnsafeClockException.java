package isofarm.target;

import isofarm.base.InconclusiveException;

/**
 * An instance failed whose clock a signal handler cannot read safely. The target's later instances
 * have the signal-safe clock, on which a failure of the target's own recurs.
 */
public final class UnsafeClockException extends InconclusiveException {
  private static final long serialVersionUID = 1;

  /** A run that obtains its own instances. */
  @FunctionalInterface
  public interface Run<T, E extends Exception> {
    T executeRun() throws E, InterruptedException;
  }

  public UnsafeClockException() {
    super(
        "the target failed after it had installed a signal handler, which the fault clock can crash; install the handler before the server is ready, or remove clock from faults");
  }

  /** Repeats {@code run} while it throws this exception, at most once per existing instance. */
  public static <T, E extends Exception> T repeatRun(Run<T, E> run) throws E, InterruptedException {
    while (true) {
      try {
        return run.executeRun();
      } catch (UnsafeClockException e) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
      }
    }
  }
}
