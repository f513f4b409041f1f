package isofarm.execution.doctor;

import isofarm.base.InvalidInputException;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects a collation, a column type or a comparator under which the keys of a workload are not
 * distinct or not in bytewise order. A setting affects every statement, and never plain keys, so a
 * deviation counts only if it occurs in every round, next to a control pair without one.
 */
record KeyComparisonCheck(ScriptClient client, boolean usesScans) {
  private static final int REQUIRED_ROUND_COUNT = 5;
  private static final int MAX_ROUND_COUNT = 20;

  /** Two key suffixes in bytewise order, and their description in a message. */
  private record KeyPair(String first, String second, String description) {}

  private static final String E_ACUTE = "\u00c3\u00a9";
  private static final String LONG_PREFIX = "x".repeat(236);

  /**
   * The control pair, then the differences between the search's key spellings and scan bounds. Keys
   * with equal hashes are absent, because confusing them is a bug under every setting.
   */
  private static final List<KeyPair> PAIRS =
      List.of(
          new KeyPair("a", "b", "the control pair"),
          new KeyPair("K", "k", "keys that differ in letter case"),
          new KeyPair("n", "n ", "keys that differ in trailing spaces"),
          new KeyPair("n", "n\0", "keys that differ in trailing NUL bytes"),
          new KeyPair("n0", "n00", "keys that differ in leading zeros"),
          new KeyPair("z", E_ACUTE + "z", "keys that differ in bytes above 0x7f"),
          new KeyPair(
              LONG_PREFIX + "a", LONG_PREFIX + "b", "long keys that differ in the last byte"),
          new KeyPair("10", "9", "keys that contain numbers"),
          new KeyPair("9", ":", "keys that contain punctuation"),
          new KeyPair(":z", ";", "keys that contain punctuation"),
          new KeyPair("z", "{", "keys that contain punctuation"));

  /**
   * Throws {@link InvalidInputException} if the target consistently deviates from bytewise
   * comparison.
   */
  void checkKeys() throws InterruptedException {
    Set<String> deviations = new LinkedHashSet<>();
    int completedCount = 0;
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      try {
        // No workload scans this range, in case the target keeps keys between instances.
        List<String> observed = runRound("~check" + (char) ('a' + round));
        if (completedCount++ == 0) {
          deviations.addAll(observed);
        }
        deviations.retainAll(observed);
      } catch (RuleViolation e) {
        // An abort or an error says nothing about keys.
        continue;
      } finally {
        client.finishCheck();
      }
      if (deviations.isEmpty()) {
        return;
      } else if (completedCount == REQUIRED_ROUND_COUNT) {
        throw new InvalidInputException(
            "the target "
                + String.join(", and ", deviations)
                + ". Keys must compare as unsigned bytes, or a correct database shows anomalies:"
                + " check the collation, the key column's type and target.settings");
      }
    }
  }

  private List<String> runRound(String prefix) throws RuleViolation, InterruptedException {
    Request[] firstWrites = new Request[PAIRS.size()];
    Request[] secondWrites = new Request[PAIRS.size()];
    for (int index = 0; index < PAIRS.size(); index++) {
      // Lower-case letters have the same order under every collation.
      String pairPrefix = prefix + (char) ('b' + index);
      firstWrites[index] =
          ScriptClient.createPut(pairPrefix + PAIRS.get(index).first(), pairPrefix + 1);
      secondWrites[index] =
          ScriptClient.createPut(pairPrefix + PAIRS.get(index).second(), pairPrefix + 2);
    }
    client.commitWrites(firstWrites);
    client.commitWrites(secondWrites);
    int session = client.beginTransaction();
    List<String> rows =
        usesScans
                && readReply(session, new Request(Verb.SCAN, prefix + "a", prefix + "z"))
                    instanceof Reply.Rows result
            ? result.keysAndValues()
            : List.of();
    List<String> deviations = new ArrayList<>();
    for (int index = 0; index < PAIRS.size(); index++) {
      String deviation = findDeviation(session, firstWrites[index], secondWrites[index], rows);
      if (deviation != null && index == 0) {
        return List.of();
      } else if (deviation != null) {
        deviations.add(deviation + " " + PAIRS.get(index).description());
      }
    }
    return deviations;
  }

  private @Nullable String findDeviation(
      int session, Request firstWrite, Request secondWrite, List<String> rows)
      throws RuleViolation, InterruptedException {
    int firstIndex = rows.indexOf(firstWrite.second());
    int secondIndex = rows.indexOf(secondWrite.second());
    if (firstIndex >= 0) {
      return secondIndex >= 0 && secondIndex < firstIndex ? "misorders" : null;
    }
    Reply secondValue = new Reply.Value(secondWrite.second());
    return readReply(session, ScriptClient.createGet(firstWrite.first())).equals(secondValue)
            && readReply(session, ScriptClient.createGet(secondWrite.first())).equals(secondValue)
        ? "does not distinguish"
        : null;
  }

  private Reply readReply(int session, Request read) throws RuleViolation, InterruptedException {
    Reply reply = client.callStatement(session, read);
    if (reply instanceof Reply.Failure) {
      throw ScriptClient.createViolation(read, "a result", reply);
    }
    return reply;
  }
}
