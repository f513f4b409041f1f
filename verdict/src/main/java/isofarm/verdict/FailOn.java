package isofarm.verdict;

/** A value of {@code --fail-on}: the failures that give exit code 1. */
public enum FailOn {
  NEW,
  REGRESSED,
  INTRODUCED,
  ANY
}
