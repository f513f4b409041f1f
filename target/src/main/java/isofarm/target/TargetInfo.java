package isofarm.target;

import isofarm.base.EnumNames;
import isofarm.shim.Feature;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What an instance reports about itself.
 *
 * @param tasks the names of the maintenance tasks
 * @param forms {@link StatementForms#SINGLE} for RESP targets
 */
public record TargetInfo(
    String build, Set<Feature> features, List<String> tasks, StatementForms forms) {
  public TargetInfo(String build, Set<Feature> features, List<String> tasks) {
    this(build, features, tasks, StatementForms.SINGLE);
  }

  public TargetInfo withoutFeature(Feature feature) {
    Set<Feature> remaining = EnumSet.complementOf(EnumSet.of(feature));
    remaining.retainAll(features);
    return new TargetInfo(build, remaining, tasks, forms);
  }

  /** Keeps the tasks, so that a stored case with a disabled {@code maintain} still runs. */
  public TargetInfo withoutFeatures(Collection<String> disabledNames) {
    Set<Feature> remaining = EnumSet.noneOf(Feature.class);
    remaining.addAll(features);
    remaining.removeIf(feature -> disabledNames.contains(EnumNames.formatName(feature)));
    return new TargetInfo(build, remaining, tasks, forms);
  }

  /** Returns this information with the tasks that a new schedule may use. */
  public TargetInfo withoutDisabledTasks() {
    return features.contains(Feature.MAINTAIN)
        ? this
        : new TargetInfo(build, features, List.of(), forms);
  }

  /** Removes from {@code features} those of {@code disabledNames}, and those that need them. */
  public static void removeDisabledFeatures(
      Set<Feature> features, Collection<String> disabledNames) {
    features.removeIf(feature -> disabledNames.contains(EnumNames.formatName(feature)));
    if (!features.contains(Feature.DELETE)) {
      features.remove(Feature.DELETE_RANGE);
    }
  }
}
