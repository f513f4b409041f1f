package isofarm.cli;

/** The process exit codes. {@link #ANOMALY} takes precedence over {@link #INCONCLUSIVE}. */
public final class ExitCodes {
  public static final int NO_ANOMALY = 0;
  public static final int ANOMALY = 1;
  public static final int INVALID_INPUT = 2;
  public static final int INCONCLUSIVE = 3;

  private ExitCodes() {}
}
