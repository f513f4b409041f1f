package isofarm.shrinker.feature;

import isofarm.base.EnumNames;
import isofarm.history.finding.Cause;
import isofarm.history.step.Request;
import isofarm.shrinker.phenomenon.Occurrence;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One feature of a failing schedule. Those that no simplification could remove are its trigger.
 *
 * @param qualifier distinguishes conditions of one feature, such as a task's name; can be empty
 * @param phrase the text that follows the word "needs"
 */
public record TriggerCondition(WorkloadFeature feature, String qualifier, String phrase) {
  public TriggerCondition(WorkloadFeature feature) {
    this(feature, "");
  }

  public TriggerCondition(WorkloadFeature feature, String qualifier) {
    this(feature, qualifier, feature.phrase.replace("%s", qualifier));
  }

  /** Returns the distinct conditions that the steps of {@code occurrence} supply. */
  public static List<TriggerCondition> listConditions(Occurrence occurrence, Request begin) {
    Set<TriggerCondition> conditions = new LinkedHashSet<>();
    for (Site site : Site.listSites(occurrence, begin)) {
      FurtherOperations.listFeatures(site)
          .forEach(feature -> conditions.add(new TriggerCondition(feature)));
      for (WorkloadFeature feature : WorkloadFeature.values()) {
        feature.detectCondition(site).ifPresent(conditions::add);
      }
    }
    return List.copyOf(conditions);
  }

  /** Returns the token for a key, a variant or {@link Cause#conditions}. */
  public String formatName() {
    return EnumNames.formatName(feature)
        + (qualifier.isEmpty() ? "" : ":" + qualifier.replace(' ', '-'));
  }
}
