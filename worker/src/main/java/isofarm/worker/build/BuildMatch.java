package isofarm.worker.build;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a schedule that fails on the tested build behaves on the waived builds, oldest first.
 *
 * @param passedIds the builds before {@code failedId} on which it passes
 * @param failedId the first build on which it fails too, if any
 */
public record BuildMatch(List<String> passedIds, @Nullable String failedId) {
  /** The match of a schedule that has not been compared. */
  public static final BuildMatch NONE = new BuildMatch(List.of(), null);

  /** Returns whether a waived build lacks the failure, so that a reduction must keep that true. */
  public boolean isIntroduced() {
    return !passedIds.isEmpty();
  }

  /** Returns whether it is introduced, and no later waived build has the failure either. */
  public boolean isRegression() {
    return isIntroduced() && failedId == null;
  }

  /** Returns the suffix that keeps the sample keys of different matches apart. It has no slash. */
  public String formatKeySuffix() {
    return (isIntroduced() && failedId != null) ? "-" + failedId : "";
  }
}
