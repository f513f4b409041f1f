package isofarm.shrinker;

import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.edit.Units;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Computes the key that cases with a common cause probably share: the anomaly type and the features
 * that the bug needs, such as {@code lost-update+aborted-bystander}. The cycle's length and the
 * order of the steps are not part of it, because one bug produces many of those.
 */
final class Grouping {
  private static final int MAXIMUM_NAME_LENGTH = 24;

  /** The largest counts that are "a few" and "several"; more are "many". */
  private static final int FEW = 3;

  private static final int SEVERAL = 31;

  private Grouping() {}

  static String computeGroupKey(NormalForm form) {
    SortedSet<String> features = new TreeSet<>();
    List<Step> steps = form.recording().schedule().getSteps();
    for (int index = 0; index < steps.size(); index++) {
      addStepFeatures(steps, index, features);
    }
    addTriggerFeatures(new Units(form.recording()), features);
    if (form.dependsOnKeys()) {
      features.add("key");
    }
    if (form.dependsOnValues()) {
      features.add("value");
    }
    StringBuilder key = new StringBuilder(form.recording().anomaly().anomaly());
    features.forEach(feature -> key.append('+').append(feature));
    return key.toString();
  }

  private static void addStepFeatures(List<Step> steps, int index, SortedSet<String> features) {
    Step step = steps.get(index);
    Verb verb = step.request().verb();
    switch (verb) {
      case GETFORUPDATE -> features.add("locking-read");
      case SCAN -> features.add("scan");
      case DELETE -> features.add("delete");
      case MAINTAIN -> features.add("maintain:" + sanitizeName(step.request().first()));
      default -> {}
    }
    if (step.raced()) {
      features.add("race");
    } else if (step.isBlocked()) {
      features.add("lock-wait");
    }
    if (Reply.isYield(step.reply())
        && index + 1 < steps.size()
        && steps.get(index + 1).session() != step.session()) {
      features.add("yield");
    }
  }

  private static void addTriggerFeatures(Units units, SortedSet<String> features) {
    int bystanderCount = units.listBystanders().size();
    if (bystanderCount > FEW) {
      features.add(bystanderCount > SEVERAL ? "many-bystanders" : "several-bystanders");
    } else if (!units.listUncommittedBystanders().isEmpty()) {
      features.add("uncommitted-bystander");
    } else if (bystanderCount > 0) {
      features.add("bystander");
    }
    if (units.listUncitedProofOperations().size() >= FEW) {
      features.add("long-transaction");
    }
  }

  /** Task names come from the target, and a key must be short printable text. */
  private static String sanitizeName(String name) {
    return name.substring(0, Math.min(name.length(), MAXIMUM_NAME_LENGTH))
        .replaceAll("[^A-Za-z0-9_.-]", "_");
  }
}
