package isofarm.verdict;

/** The gate's answer. Of several answers, the first constant holds. */
public enum ExitStatus {
  FAILED(1),
  INCONCLUSIVE(3),
  PASSED(0);

  private final int exitCode;

  ExitStatus(int exitCode) {
    this.exitCode = exitCode;
  }

  public int getExitCode() {
    return exitCode;
  }

  ExitStatus chooseWorse(ExitStatus other) {
    return other.compareTo(this) < 0 ? other : this;
  }
}
