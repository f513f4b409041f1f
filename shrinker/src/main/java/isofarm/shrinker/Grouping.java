package isofarm.shrinker;

import isofarm.base.EnumNames;
import isofarm.history.proof.Observation;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Units;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Computes the key that cases with a common cause probably share: a {@link Symptom} and the
 * features that it needs, such as {@code write-overlap+uncommitted-bystander}. The anomaly type,
 * the cycle's length and the order of the steps are not part of it, because one bug produces many
 * of those. A case without a symptom has its anomaly type in the symptom's position, and one that
 * needs a pause point, an aborted wait or a lock queue is named after that alone.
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

  private static final String MISSED_LOCK_WAIT =
      EnumNames.formatName(Symptom.Kind.MISSED_LOCK_WAIT);

  private Grouping() {}

  static String computeGroupKey(NormalForm form) {
    Trigger trigger = findTrigger(form);
    NavigableSet<String> mechanisms = listMechanisms(trigger.recording());
    if (mechanisms.isEmpty()) {
      // If the bug needs a particular value, it seems to need each step that contributes to it.
      return formatKey(
          form, trigger.name(), form.dependsOnValues() ? List.of() : trigger.features());
    }
    // Such a bug breaks an invariant, and the symptom depends on which statement meets it next.
    trigger.features().stream()
        .filter(feature -> feature.startsWith("maintain:"))
        .forEach(mechanisms::add);
    return formatKey(form, String.join("+", mechanisms), List.of());
  }

  /** Returns the symptom and all of its features, which the group key may omit. */
  static String computeDetailedKey(NormalForm form) {
    return formatKey(form, findTrigger(form));
  }

  /** The name of a symptom or an anomaly type, and the features that {@code recording} needs. */
  private record Trigger(String name, NavigableSet<String> features, Recording recording) {}

  private static Trigger findTrigger(NormalForm form) {
    for (Recording symptom : form.symptoms()) {
      NavigableSet<String> features = listSymptomFeatures(symptom);
      if (!features.isEmpty()) {
        return new Trigger(nameSymptom(symptom), features, symptom);
      }
    }
    // A symptom that needs nothing may be normal on this target, so the whole case describes the
    // bug, except for the features that most bugs need to make some cycle provable.
    Recording whole = form.recording();
    NavigableSet<String> features = listFeatures(whole);
    if (!form.symptoms().isEmpty()) {
      Recording symptom = form.symptoms().get(0);
      if (form.doReadsWait()) {
        return new Trigger(nameSymptom(symptom), new TreeSet<>(), symptom);
      }
      if (!symptom.anomaly().anomaly().equals(MISSED_LOCK_WAIT)) {
        features.removeAll(WITNESS_FEATURES);
        return new Trigger(nameSymptom(symptom), features, whole);
      }
    }
    if (features.contains("lock-wait") && whole.anomaly().isConfirmable()) {
      // The wait hides the symptom, and with it the cause of the many types and queues that follow.
      features.removeAll(List.of("bystander", "yield"));
      return new Trigger("cycle", features, whole);
    }
    if (features.contains("scan")) {
      features.remove("bystander"); // It writes a row into the range.
    }
    boolean dependsOnNames = form.dependsOnKeys() || form.dependsOnValues();
    if (features.isEmpty() && !dependsOnNames && whole.anomaly().proof().cycle().size() > 2) {
      features.add(hasReadOnlyMember(whole) ? "read-only-member" : "long-cycle");
    }
    return new Trigger(whole.anomaly().anomaly(), features, whole);
  }

  /** A missed lock wait is named after the earlier operation, whose lock had no effect. */
  private static String nameSymptom(Recording symptom) {
    String name = symptom.anomaly().anomaly();
    if (!name.equals(MISSED_LOCK_WAIT)) {
      return name;
    }
    Transactions transactions = Transactions.splitSteps(symptom.schedule().getSteps());
    Observation earlier =
        Collections.min(
            symptom.anomaly().proof().observations().subList(0, 2),
            Comparator.comparingInt(cited -> transactions.getStatement(cited).stepIndex()));
    return earlier.verb().isWrite() ? "missed-write-lock" : "missed-read-lock";
  }

  /**
   * Returns the pause points at which {@code recording} switches sessions, or else whether it has a
   * deadlock or several statements that wait at once.
   */
  private static NavigableSet<String> listMechanisms(Recording recording) {
    NavigableSet<String> mechanisms = new TreeSet<>();
    List<Step> steps = recording.schedule().getSteps();
    boolean hasDeadlock = false;
    boolean hasQueue = false;
    int waitEndIndex = -1;
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (isSwitchAtPausePoint(steps, index) && step.reply() instanceof Reply.Status status) {
        mechanisms.add("yield:" + sanitizeName(status.text().replaceFirst("^YIELD *", "")));
      }
      boolean isWait = step.isBlocked() && !step.raced();
      // The statement that ends a wait is not concurrent with it, unless it closed a cycle.
      hasDeadlock |=
          Reply.isAborted(step.reply())
              && step.request().verb().isOperation()
              && (isWait || index <= waitEndIndex);
      hasQueue |= isWait && index <= waitEndIndex;
      waitEndIndex = Math.max(waitEndIndex, isWait ? index + step.delay() : -1);
    }
    if (mechanisms.isEmpty() && (hasDeadlock || hasQueue)) {
      mechanisms.add(hasDeadlock ? "aborted-wait" : "lock-queue");
    }
    return mechanisms;
  }

  private static boolean isSwitchAtPausePoint(List<Step> steps, int index) {
    return Reply.isYield(steps.get(index).reply())
        && index + 1 < steps.size()
        && steps.get(index + 1).session() != steps.get(index).session();
  }

  /** Returns what {@code symptom}, a recording of {@link SymptomMatcher}, needs. */
  static NavigableSet<String> listSymptomFeatures(Recording symptom) {
    NavigableSet<String> features = listFeatures(symptom);
    // A long recording is not reduced to its symptom, and in a lock queue any operation will do.
    if (Collections.disjoint(
        features, List.of("long-transaction", "many-bystanders", "lock-wait"))) {
      addOperationFeatures(symptom, features);
    }
    if (features.contains("scan") && features.removeIf(feature -> feature.matches(ROW_FEATURES))) {
      features.add("rows");
    } else if (features.stream().anyMatch(feature -> feature.startsWith("maintain:"))) {
      // A scan stays if a GET in its place would reach another bug.
      features.remove("scan");
    }
    return features;
  }

  private static String formatKey(NormalForm form, Trigger trigger) {
    return formatKey(form, trigger.name(), trigger.features());
  }

  private static String formatKey(NormalForm form, String head, Collection<String> features) {
    StringBuilder key = new StringBuilder(head);
    features.forEach(feature -> key.append('+').append(feature));
    return key + (form.dependsOnKeys() ? "+key" : "") + (form.dependsOnValues() ? "+value" : "");
  }

  private static NavigableSet<String> listFeatures(Recording recording) {
    NavigableSet<String> features = new TreeSet<>();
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

  private static void addStepFeatures(List<Step> steps, int index, NavigableSet<String> features) {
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
    if (isSwitchAtPausePoint(steps, index)) {
      features.add("yield");
    }
  }

  private static void addTriggerFeatures(Units units, NavigableSet<String> features) {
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
  private static void addOperationFeatures(Recording symptom, NavigableSet<String> features) {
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
