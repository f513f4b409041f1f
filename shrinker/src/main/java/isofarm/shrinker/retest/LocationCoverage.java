package isofarm.shrinker.retest;

import isofarm.history.step.Action.Preempt;
import isofarm.history.step.SourceFrame;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Decides whether replays have suspended a thread of a build in code that can have the race of
 * {@code stored}. A build whose code or locks are hidden from the sandbox still has locations in
 * its shim, at system calls and at plain accesses, and passes at all of them.
 */
final class LocationCoverage {
  /** The C and Rust libraries. A JVM has locations either in all of its classes or in none. */
  private static final Pattern SHIM_FUNCTION = Pattern.compile("<?isofarm(_|::).*");

  private final Preempt stored;
  private boolean isCovered;

  LocationCoverage(Preempt stored) {
    this.stored = stored;
  }

  boolean isCovered() {
    return isCovered;
  }

  /** Records the suspensions among the {@code steps} of a replay. */
  void recordSteps(List<Step> steps) {
    isCovered |=
        Suspension.listSuspensions(steps).stream()
            .map(Suspension::preempt)
            .anyMatch(this::isEvidence);
  }

  /** A fix can replace a system call or a plain access with a lock. */
  boolean isEvidence(Preempt actual) {
    return !actual.isMissed()
        && (!isInShim(actual) || isInShim(stored))
        && (isAtSynchronization(actual) || getKind(actual).equals(getKind(stored)));
  }

  private static boolean isAtSynchronization(Preempt preempt) {
    return !preempt.isAtPlainAccess() && !getKind(preempt).equals("system_call:");
  }

  private static String getKind(Preempt preempt) {
    return preempt.location().substring(0, preempt.location().indexOf(':') + 1);
  }

  private static boolean isInShim(Preempt preempt) {
    return preempt.stack().stream()
        .filter(frame -> !frame.isLibrary())
        .limit(1)
        .anyMatch(LocationCoverage::isShimFrame);
  }

  private static boolean isShimFrame(SourceFrame frame) {
    return frame.file().endsWith(".go")
        ? frame.function().startsWith("isofarm.")
        : SHIM_FUNCTION.matcher(frame.function()).matches();
  }
}
