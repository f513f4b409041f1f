package isofarm.verdict;

import org.jspecify.annotations.Nullable;

/**
 * Whether a waiver covers a failure, or would cover a finding if it failed.
 *
 * @param waiver the waiver that {@code reason} is about, if there is one
 */
public record Coverage(Reason reason, @Nullable Waiver waiver) {
  /** Of several waivers, the one with the first constant holds. */
  public enum Reason {
    SAME_FAILURE("the waived build fails in the same way"),
    PREDATES_WAIVER("it does not replay, and was found before the waiver"),
    NEEDS_REPLAY("its replay on the waived build is missing"),
    NEEDS_RETEST_SINCE(
        "its retest on a build since the waiver, which may have fixed it, is missing"),
    NEEDS_MATCH("the experiment that compares it with a muted race is missing"),
    NEEDS_TRIAGE("the waived build did not start for the triage of its sightings"),
    LATE_WAIVER(
        "its waiver was written after the campaign's start, so no sighting was compared with the waived build"),
    NEEDS_REDUCTION("it is not reduced, so its cause is unknown"),
    NEEDS_LISTED_CAUSE("a waived finding that may have its cause is not reduced"),
    TOO_RARE("it replays too rarely for a comparison with the waived build"),
    INCOMPARABLE("the waived build cannot run its schedule, or fails it in another way"),
    UNDECIDED_MATCH("no experiment on the muted build could tell whether it is the muted race"),
    NO_NATIVE_RACE(
        "a native run of this or a recent build showed it, and no native run of the waived build showed a waived race, so its case may be that of another race"),
    LOWER_NATIVE_RATE(
        "native runs showed it over ten times as often as those of the waived build, so its case may be that of another race"),
    NEEDS_ACCEPTANCE("no build has been accepted"),
    ENDED("a build tested since the waiver has passed it"),
    CHANGED_SINCE(
        "the stored accepted build has it now, but its campaign would have sighted it, so an input that is not stored has changed"),
    LOWER_RATE("the waived build fails far less often"),
    OTHER_RACE("the muted build has it too, but an experiment did not show it to be a muted race"),
    NOT_ON_BUILD("the waived build does not have it"),
    NOT_SIGHTED("it does not replay, and the waived build had no such sighting"),
    BUILD_UNUSABLE("the build on which it was reported cannot run it"),
    NOT_LISTED("no waiver lists its key");

    private final String description;

    Reason(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }

  static final Coverage NONE = new Coverage(Reason.NOT_LISTED, null);

  public boolean isCovered() {
    return reason.compareTo(Reason.NEEDS_REPLAY) < 0;
  }

  /** Returns whether no further evidence that the gate asks for can cover the failure. */
  public boolean isRefuted() {
    return reason.compareTo(Reason.ENDED) >= 0;
  }

  boolean needsReplay() {
    return reason == Reason.NEEDS_REPLAY || reason == Reason.NEEDS_RETEST_SINCE;
  }

  boolean needsMatch() {
    return reason == Reason.NEEDS_MATCH;
  }

  Coverage chooseBetter(Coverage other) {
    return other.reason.compareTo(reason) < 0 ? other : this;
  }
}
