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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Properties of a sighting that need no replay, from a bounded set. A rare bug usually gives its
 * sightings some property that those of a common bug seldom have.
 */
final class SightingFeatures {
  private static final int EXACT_COUNT_LIMIT = 8;

  private SightingFeatures() {}

  static SortedSet<String> listFeatures(
      List<Step> steps, Transactions transactions, Anomaly anomaly) {
    SortedSet<String> features = new TreeSet<>();
    features.add("signature:" + anomaly.signature());
    for (Observation observation : anomaly.proof().listEvidence()) {
      features.add("cited:" + observation.verb());
      features.add("key:" + classifyText(observation.key()));
      if (observation.verb().isWrite() && observation.value() != null) {
        features.add("value:" + Integer.highestOneBit(observation.value().length()));
      }
    }
    List<Transaction> core =
        anomaly.proof().listCoreTransactions().stream()
            .map(transactions::getTransaction)
            .sorted(Comparator.comparingInt(Transaction::endIndex))
            .toList();
    Transaction last = core.get(core.size() - 1);
    for (Transaction transaction : core) {
      // The last transaction to end is the one that the target failed to abort.
      String role = transaction.id() == last.id() ? "last:" : "earlier:";
      listTransactionFeatures(steps, transaction, anomaly)
          .forEach(each -> features.add(role + each));
    }
    int start = core.stream().mapToInt(Transaction::id).min().orElseThrow();
    features.add("span:" + Integer.highestOneBit(last.endIndex() - start));
    // Rarity is relative to the anomaly type, since each type has its own typical transactions.
    SortedSet<String> qualified = new TreeSet<>();
    features.forEach(feature -> qualified.add(anomaly.anomaly() + "/" + feature));
    return qualified;
  }

  private static List<String> listTransactionFeatures(
      List<Step> steps, Transaction transaction, Anomaly anomaly) {
    List<String> features = new ArrayList<>();
    for (int index : transaction.stepIndexes()) {
      Step step = steps.get(index);
      features.add(
          step.request().verb()
              + (step.isBlocked() ? ":blocked" : "")
              + (Reply.isYield(step.reply()) ? ":paused" : ""));
    }
    List<String> readKeys = listKeys(transaction, Verb::isRead);
    List<String> writtenKeys = listKeys(transaction, Verb::isWrite);
    features.add("reads:" + bucketCount(readKeys.size()));
    features.add("writes:" + bucketCount(writtenKeys.size()));
    for (Observation observation : anomaly.proof().listEvidence()) {
      if (observation.transaction() == transaction.id()) {
        List<String> keys = observation.verb().isWrite() ? writtenKeys : readKeys;
        features.add(observation.verb() + "@" + bucketCount(keys.indexOf(observation.key())));
      }
    }
    return features;
  }

  private static List<String> listKeys(Transaction transaction, Predicate<Verb> isSelected) {
    return transaction.operations().stream()
        .map(Statement::request)
        .filter(request -> isSelected.test(request.verb()))
        .map(Request::first)
        .distinct()
        .toList();
  }

  private static int bucketCount(int count) {
    return count < EXACT_COUNT_LIMIT ? count : Integer.highestOneBit(count);
  }

  /** Returns the magnitude of the length of {@code text} and its most unusual kind of character. */
  static String classifyText(String text) {
    String kind;
    if (text.chars().anyMatch(character -> character <= ' ' || character > '~')) {
      kind = "binary";
    } else {
      kind = text.chars().anyMatch(Character::isUpperCase) ? "upper" : "lower";
    }
    return kind + (text.length() <= 8 ? "" : text.length() <= 64 ? "-medium" : "-long");
  }
}
