package isofarm.shrinker.cause;

import isofarm.history.step.Reply;
import isofarm.shrinker.feature.TriggerCondition;
import isofarm.shrinker.feature.WorkloadFeature;
import isofarm.shrinker.feature.WorkloadFeature.Rank;
import java.util.List;
import java.util.function.Predicate;

/** The simplest schedule with a symptom, and the conditions that no experiment could remove. */
record Explanation(Symptom symptom, List<TriggerCondition> conditions) {
  boolean hasFeature(Predicate<WorkloadFeature> isMatch) {
    return conditions.stream().map(TriggerCondition::feature).anyMatch(isMatch);
  }

  /**
   * Returns whether {@code incorrectRead}, found in a prefix of this schedule, explains it. One
   * without conditions is in the schedules of unrelated bugs too, and none explains a bug of scans.
   * Nearly every schedule has an earlier version, so that counts only if this one reads a value.
   */
  boolean followsFrom(Explanation incorrectRead) {
    boolean readsValue =
        symptom.recording().schedule().getSteps().stream()
            .anyMatch(
                step ->
                    step.isRequest()
                        && step.request().verb().isRead()
                        && step.reply() instanceof Reply.Value);
    return incorrectRead.hasFeature(
            feature ->
                feature.rank != Rank.DETAIL
                    && (readsValue || feature != WorkloadFeature.EXISTING_KEY))
        && !hasFeature(WorkloadFeature.SCAN::equals);
  }

  /** Returns whether {@code other} still needs what distinguishes this one from other bugs. */
  boolean sharesTrigger(Explanation other) {
    boolean hasState = hasFeature(feature -> feature.rank == Rank.STATE);
    return conditions.stream()
            .map(TriggerCondition::feature)
            .filter(
                feature ->
                    feature.isSpecific()
                        || (!hasState
                            && (feature == WorkloadFeature.SCAN
                                || feature == WorkloadFeature.ABORT)))
            .allMatch(feature -> other.hasFeature(feature::equals))
        && hasFeature(WorkloadFeature.CHANCE::equals)
            == other.hasFeature(WorkloadFeature.CHANCE::equals);
  }
}
