package isofarm.shrinker;

import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Properties of a sighting that need no replay, from a bounded set. A count is coded as one feature
 * for each threshold that it reaches, and a condition as one feature for each truth value, so that
 * a bug's trigger is a conjunction of features.
 */
final class SightingFeatures {
  private static final int EXACT_COUNT_LIMIT = 4;

  private static final int KEY_WORD_LENGTH = 16;

  /** Only this many steps before a transaction's end are searched for other transactions' steps. */
  private static final int WINDOW_STEP_LIMIT = 256;

  private final List<Step> steps;
  private final Transactions transactions;
  private final Set<String> features = new HashSet<>();

  private SightingFeatures(List<Step> steps, Transactions transactions) {
    this.steps = steps;
    this.transactions = transactions;
  }

  static Set<String> listFeatures(List<Step> steps, Transactions transactions, Anomaly anomaly) {
    SightingFeatures collector = new SightingFeatures(steps, transactions);
    collector.features.add("type:" + anomaly.anomaly());
    collector.features.add("cycle:" + Math.min(3, anomaly.proof().cycle().size()));
    List<Symptom> symptoms = listSymptoms(steps, transactions, anomaly);
    symptoms.forEach(collector::addSymptom);
    if (symptoms.isEmpty()) {
      collector.addProof(anomaly);
    }
    return collector.features;
  }

  /** Leaves out missed lock waits, which nearly every cycle has on any database. */
  static List<Symptom> listSymptoms(List<Step> steps, Transactions transactions, Anomaly anomaly) {
    return new SymptomFinder(steps, transactions)
        .listCycleSymptoms(anomaly).stream()
            .filter(symptom -> symptom.kind() != Symptom.Kind.MISSED_LOCK_WAIT)
            .toList();
  }

  private void addSymptom(Symptom symptom) {
    String scope = symptom.kind() + "/";
    String key = symptom.getKey();
    features.add(scope);
    addKey(scope, key);
    addOperation(scope + "writer/", symptom.writer(), symptom.write(), key);
    addOperation(scope + "peer/", symptom.peer(), symptom.access(), key);
    addTransaction(scope + "writer/", symptom.writer());
    addTransaction(scope + "peer/", symptom.peer());
    addWindow(scope, symptom.peer(), symptom.writer(), key);
  }

  /** Without a symptom, any transaction of the proof may hold the trigger. */
  private void addProof(Anomaly anomaly) {
    String scope = anomaly.adyaClass() + "/";
    features.add(scope);
    List<Transaction> core =
        anomaly.proof().listCoreTransactions().stream()
            .map(transactions::getTransaction)
            .sorted(Comparator.comparingInt(Transaction::endIndex))
            .toList();
    // The last transaction to end is the one that the target failed to abort.
    Transaction last = core.get(core.size() - 1);
    for (Transaction transaction : core) {
      String role = scope + (transaction.id() == last.id() ? "last/" : "earlier/");
      addTransaction(role, transaction);
      addTransaction(scope + "any/", transaction);
    }
    List<Observation> evidence = anomaly.proof().listEvidence();
    for (Observation observation : evidence) {
      addKey(scope, observation.key());
      addOperation(
          scope + "cited/",
          transactions.getTransaction(observation.transaction()),
          transactions.getStatement(observation),
          observation.key());
    }
    addWindow(scope, last, core.get(0), evidence.get(0).key());
  }

  private void addKey(String scope, String key) {
    features.add(scope + "key:" + classifyText(key));
    addThresholds(scope + "key-words", key.length() / KEY_WORD_LENGTH);
  }

  private void addOperation(
      String scope, Transaction transaction, Statement operation, String key) {
    Request request = operation.request();
    features.add(scope + request.verb());
    if (request.verb().isWrite()) {
      addThresholds(scope + "value-kib", request.second().length() / 1024);
      features.add(scope + "long-value:" + (request.second().length() > 32));
    } else if (operation.reply() instanceof Reply.Rows rows) {
      addCount(scope + "rows", rows.keysAndValues().size() / 2);
    }
    Set<String> earlierWrittenKeys = new HashSet<>();
    boolean hasReadKey = false;
    boolean hasWrittenKey = false;
    for (Statement earlier : transaction.operations()) {
      if (earlier.stepIndex() >= operation.stepIndex()) {
        break;
      }
      boolean isWrite = earlier.request().verb().isWrite();
      if (earlier.request().coversKey(key)) {
        hasReadKey |= !isWrite;
        hasWrittenKey |= isWrite;
      } else if (isWrite) {
        earlierWrittenKeys.add(earlier.request().first());
      }
    }
    features.add(scope + "read-key:" + hasReadKey);
    features.add(scope + "wrote-key:" + hasWrittenKey);
    addCount(scope + "earlier-writes", earlierWrittenKeys.size());
  }

  private void addTransaction(String scope, Transaction transaction) {
    for (int index : transaction.stepIndexes()) {
      Step step = steps.get(index);
      if (step.isBlocked()) {
        features.add(scope + "blocked");
        features.add(scope + "blocked:" + step.request().verb());
      } else if (Reply.isYield(step.reply())) {
        features.add(scope + "paused");
      }
    }
    int readCount = 0;
    for (Statement operation : transaction.operations()) {
      features.add(scope + "has:" + operation.request().verb());
      readCount += operation.request().verb().isRead() ? 1 : 0;
    }
    addCount(scope + "reads", readCount);
    addCount(scope + "writes", transaction.operations().size() - readCount);
  }

  /** Describes what third transactions and tasks did while {@code transaction} was open. */
  private void addWindow(String scope, Transaction transaction, Transaction other, String key) {
    int commitCount = 0;
    int endIndex = Math.min(transaction.endIndex(), steps.size() - 1);
    for (int index = Math.max(transaction.id(), endIndex - WINDOW_STEP_LIMIT);
        index <= endIndex;
        index++) {
      Request request = steps.get(index).request();
      Transaction owner = transactions.findTransactionOfStep(index);
      if (request.verb() == Verb.MAINTAIN) {
        features.add(scope + "maintain:" + request.first());
      } else if (owner != null && owner.id() != transaction.id() && owner.id() != other.id()) {
        commitCount += request.verb() == Verb.COMMIT ? 1 : 0;
        if (request.verb().isOperation() && request.coversKey(key)) {
          features.add(scope + "third:" + owner.outcome() + ":" + request.verb().isWrite());
          features.add(scope + "third:" + request.verb());
        }
      }
    }
    features.add(scope + "third-commits:" + (commitCount > 0));
    addThresholds(scope + "span-hundreds", (endIndex - transaction.id()) / 100);
  }

  private void addCount(String name, int count) {
    if (count == 0) {
      features.add(name + "=0");
    }
    addThresholds(name, count);
  }

  private void addThresholds(String name, int count) {
    for (long threshold = 1;
        threshold <= count;
        threshold += threshold < EXACT_COUNT_LIMIT ? 1 : threshold) {
      features.add(name + ">=" + threshold);
    }
  }

  /** Returns the magnitude of the length of {@code text} and its most unusual kind of character. */
  static String classifyText(String text) {
    String kind;
    if (text.chars().anyMatch(character -> character <= ' ' || character > '~')) {
      kind = "binary";
    } else {
      kind = text.chars().anyMatch(Character::isUpperCase) ? "upper" : "lower";
    }
    return kind + (text.length() <= 16 ? "" : text.length() <= 64 ? "-medium" : "-long");
  }
}
