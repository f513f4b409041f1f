package isofarm.target.thread;

/** Until it is closed, removes the calling thread's timer slack, which is 50 µs by default. */
public final class PreciseSleep implements AutoCloseable {
  private static final int PR_SET_TIMERSLACK = 29;
  private static final long SHORTEST_SLACK_NANOS = 1;
  private static final long DEFAULT_SLACK = 0;

  public PreciseSleep() {
    Libc.prctl(PR_SET_TIMERSLACK, SHORTEST_SLACK_NANOS, 0, 0, 0);
  }

  /** Restores the default, which processes that this thread starts later must inherit. */
  @Override
  public void close() {
    Libc.prctl(PR_SET_TIMERSLACK, DEFAULT_SLACK, 0, 0, 0);
  }
}
