package isofarm.shrinker;

import isofarm.config.EnumNames;
import isofarm.history.proof.Observation;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Units;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Computes the key that cases with a common cause probably share: a {@link Symptom} and the
 * features that it needs, such as {@code write-overlap+uncommitted-bystander}. The anomaly type,
 * the cycle's length and the order of the steps are not part of it, because one bug produces many
 * of those. A case without a symptom has its anomaly type in the symptom's position.
 */
final class Grouping {
  private static final int MAXIMUM_NAME_LENGTH = 24;

  /** The largest counts that are "a few" and "several"; more are "many". */
  private static final int FEW = 3;

  private static final int SEVERAL = 31;

  private static final List<String> WITNESS_FEATURES = List.of("bystander", "delete", "scan");

  /** Any of these can put the rows into the range that a scan needs. */
  private static final String ROW_FEATURES =
      "bystander|several-bystanders|long-transaction|delete|.*-writes-other-key";

  private Grouping() {}

  static String computeGroupKey(NormalForm form) {
    for (Recording symptom : form.symptoms()) {
      SortedSet<String> features = listSymptomFeatures(symptom);
      if (!features.isEmpty()) {
        return formatKey(form, symptom.anomaly().anomaly(), features);
      }
    }
    // A symptom that needs nothing may be normal on this target, so the whole case describes the
    // bug, except for the features that most bugs need to make some cycle provable.
    SortedSet<String> features = listFeatures(form.recording());
    boolean dependsOnNames = form.dependsOnKeys() || form.dependsOnValues();
    String normalName = EnumNames.formatName(Symptom.Kind.MISSED_LOCK_WAIT);
    if (!form.symptoms().isEmpty()
        && !form.symptoms().get(0).anomaly().anomaly().equals(normalName)) {
      features.removeAll(WITNESS_FEATURES);
      return formatKey(form, form.symptoms().get(0).anomaly().anomaly(), features);
    }
    if (features.contains("lock-wait") && form.recording().anomaly().isConfirmable()) {
      // The wait hides the symptom, and with it the cause of the many types and queues that follow.
      features.removeAll(List.of("bystander", "yield"));
      return formatKey(form, "cycle", features);
    }
    if (features.isEmpty()
        && !dependsOnNames
        && form.recording().anomaly().proof().cycle().size() > 2) {
      features.add(hasReadOnlyMember(form.recording()) ? "read-only-member" : "long-cycle");
    }
    return formatKey(form, form.recording().anomaly().anomaly(), features);
  }

  /** Returns what {@code symptom}, a recording of {@link SymptomMatcher}, needs. */
  static SortedSet<String> listSymptomFeatures(Recording symptom) {
    SortedSet<String> features = listFeatures(symptom);
    // A long recording is not reduced to its symptom, and in a lock queue any operation will do.
    if (Collections.disjoint(
        features, List.of("long-transaction", "many-bystanders", "lock-wait"))) {
      addOperationFeatures(symptom, features);
    }
    if (features.contains("scan") && features.removeIf(feature -> feature.matches(ROW_FEATURES))) {
      features.add("rows");
    }
    return features;
  }

  private static String formatKey(NormalForm form, String head, SortedSet<String> features) {
    StringBuilder key = new StringBuilder(head);
    features.forEach(feature -> key.append('+').append(feature));
    return key + (form.dependsOnKeys() ? "+key" : "") + (form.dependsOnValues() ? "+value" : "");
  }

  private static SortedSet<String> listFeatures(Recording recording) {
    SortedSet<String> features = new TreeSet<>();
    List<Step> steps = recording.schedule().getSteps();
    for (int index = 0; index < steps.size(); index++) {
      addStepFeatures(steps, index, features);
    }
    addTriggerFeatures(new Units(recording), features);
    if (features.contains("lock-wait")) {
      // Any of these can build the lock queue.
      features.removeAll(List.of("locking-read", "scan", "delete"));
    }
    return features;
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

  /** Names each further operation that the two transactions of {@code symptom} need. */
  private static void addOperationFeatures(Recording symptom, SortedSet<String> features) {
    Observation write = symptom.anomaly().proof().observations().get(0);
    List<Step> steps = symptom.schedule().getSteps();
    int writerSession = steps.get((int) write.transaction()).session();
    for (int id : new Units(symptom).listUncitedProofOperations()) {
      Step step = steps.get(symptom.schedule().findIndex(id));
      Request request = step.request();
      features.add(
          (step.session() == writerSession ? "writer-" : "peer-")
              + (request.verb().isRead() ? "reads-" : "writes-")
              + (request.coversKey(write.key()) ? "key" : "other-key"));
    }
  }

  private static boolean hasReadOnlyMember(Recording recording) {
    Transactions transactions = Transactions.splitSteps(recording.schedule().getSteps());
    return recording.anomaly().proof().listCoreTransactions().stream()
        .map(transactions::getTransaction)
        .anyMatch(
            member ->
                member.operations().stream().allMatch(each -> each.request().verb().isRead()));
  }

  /** Task names come from the target, and a key must be short printable text. */
  private static String sanitizeName(String name) {
    return name.substring(0, Math.min(name.length(), MAXIMUM_NAME_LENGTH))
        .replaceAll("[^A-Za-z0-9_.-]", "_");
  }
}
