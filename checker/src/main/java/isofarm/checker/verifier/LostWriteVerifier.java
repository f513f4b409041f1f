package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.checker.verifier.RecordedHistory.Summary;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.step.Action;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Verifies that a write is still missing after a quiet period. The proof cites, in order:
 *
 * <ol>
 *   <li>the write, and the read that lacks it;
 *   <li>for {@code partial-commit}, another write of that transaction, and a read of it;
 *   <li>a later write and, unless the period exceeds any lag, a read of it.
 * </ol>
 */
final class LostWriteVerifier {
  private final KeyIndex keys;
  private final RecordedHistory history;
  private final PossibleSources writes;
  private final Anomaly anomaly;
  private final Observation write;
  private final Observation read;

  LostWriteVerifier(KeyIndex keys, Anomaly anomaly) {
    this.keys = keys;
    this.anomaly = anomaly;
    history = keys.getHistory();
    writes = new PossibleSources(history);
    List<Observation> cited = anomaly.proof().observations();
    require(cited.size() > 2, "no later write is cited");
    new KeyEvidence(keys, cited.subList(0, 2)).requireShape("wr");
    write = cited.get(0);
    read = cited.get(1);
  }

  /** Returns whether {@code anomaly} rests on a quiet period. */
  static boolean isApplicable(Anomaly anomaly) {
    return anomaly.anomaly().equals("lost-commit")
        || (anomaly.anomaly().equals("partial-commit")
            && anomaly.proof().observations().size() > 4);
  }

  void verifyAnomaly(ConsistencyModel model) {
    require(anomaly.signature().equals(anomaly.anomaly()), "the signature does not match the name");
    require(anomaly.adyaClass().equals("recovery"), "the class is not recovery");
    List<Observation> cited = anomaly.proof().observations();
    int laterIndex = 2;
    if (anomaly.anomaly().equals("partial-commit")) {
      require(cited.get(2).transaction() == write.transaction(), "the commit is not observed");
      verifyObservation(cited.subList(2, 4));
      require(
          cited.get(3).operation() != read.operation(),
          "the commit may have taken effect between two rows of one scan");
      require(
          writes.isOnlySource(cited.get(2), writes.listSources(cited.get(3))),
          "the observed write is ambiguous");
      laterIndex = 4;
    } else {
      require(getSummary(write).outcome() == Outcome.COMMITTED, "the write is not acknowledged");
    }
    Map.Entry<Integer, Action.Quiesce> period =
        history.getFaults().getQuietPeriods().lowerEntry(getSummary(read).start());
    if (period == null) {
      throw new Rejection("no quiet period precedes the read");
    }
    for (int id = period.getKey(); id < read.transaction(); id++) {
      require(history.findTransaction(id) == null, "the reader is not first after the period");
    }
    verifyLaterWrite(cited.subList(laterIndex, cited.size()), period.getKey(), period.getValue());
    verifyAbsence(period.getKey(), model);
  }

  private Summary getSummary(Observation observation) {
    return history.getTransaction(observation.transaction());
  }

  private boolean sharesWriterNode(Summary other) {
    return history.getFaults().getNode(other.session())
        == history.getFaults().getNode(getSummary(write).session());
  }

  /** Verifies that the reader returned a write no later than it missed the lost one. */
  private void verifyObservation(List<Observation> pair) {
    new KeyEvidence(keys, pair).requireShape("wr");
    Observation witness = pair.get(1);
    require(
        witness.transaction() == read.transaction()
            && witness.operation() <= read.operation()
            && witness.value() != null
            && writes.listSources(witness).contains(pair.get(0)),
        "the reader had not seen " + pair.get(0));
  }

  private void verifyLaterWrite(List<Observation> cited, int quietIndex, Action.Quiesce period) {
    List<Observation> candidates = cited;
    if (cited.size() == 1 && period.exceedsAnyLag()) {
      new KeyEvidence(keys, cited).requireShape("w");
    } else {
      verifyObservation(cited);
      candidates = writes.listSources(cited.get(1));
    }
    require(
        candidates.stream().allMatch(each -> getSummary(each).start() > getSummary(write).end()),
        "the witness may precede the missing write");
    Summary later = getSummary(cited.get(0));
    require(
        later.outcome() == Outcome.COMMITTED && later.end() < quietIndex && sharesWriterNode(later),
        "the writer's node did not acknowledge the later write before the quiet period");
    history
        .getFaults()
        .getEndIndexesByFault()
        .forEach(
            (start, end) ->
                require(
                    end < later.start() || start > getSummary(read).end(),
                    "the fault at step " + start + " may have delayed the write"));
  }

  private void verifyAbsence(int quietIndex, ConsistencyModel model) {
    Summary writer = getSummary(write);
    require(!writer.hasFailedWrite(), "the write may have had no effect");
    require(
        writes.listEarlierWrites(read).stream()
            .allMatch(each -> getSummary(each).end() < quietIndex),
        "a writer of the key was open after the quiet period began");

    List<Observation> sources = writes.listSources(read);
    require(!sources.contains(write), "the read shows the write");
    require(read.value() == null || !sources.isEmpty(), "no write explains the read");
    boolean isList = writes.isAppendOnly(read.key());
    for (Observation source : sources) {
      Summary other = getSummary(source);
      boolean isHarmless =
          isList
              ? other.end() <= writer.end() || other.start() > writer.end()
              : other.precedesUnder(model, writer)
                  || wasReadByWriter(source)
                  || (isVisibleToWriter(other) && wasSessionUsedSinceQuietPeriod());
      require(isHarmless, "transaction " + source.transaction() + " may have superseded the write");
    }
  }

  /**
   * Returns whether the writer read from the transaction of {@code source} before its last write.
   */
  private boolean wasReadByWriter(Observation source) {
    Observation last =
        history.listAccesses(write.transaction(), write.key()).stream()
            .filter(access -> access.verb().isWrite())
            .reduce(write, (first, second) -> second);
    // A delete does nothing unless it sees the row.
    List<String> witnessKeys =
        last.verb() != Verb.DELETE || isVisibleToWriter(getSummary(source))
            ? history.listWrittenKeys(source.transaction())
            : List.of(write.key());
    return source.transaction() != write.transaction()
        && witnessKeys.stream()
            .flatMap(key -> history.listAccesses(write.transaction(), key).stream())
            .filter(
                each ->
                    each.verb().isRead()
                        && each.value() != null
                        && KeyEvidence.precedes(each, last))
            .anyMatch(read -> writes.hasOnlySourceIn(read, source.transaction()));
  }

  private boolean wasSessionUsedSinceQuietPeriod() {
    Integer quietIndex = history.getFaults().getQuietPeriods().lowerKey(getSummary(write).start());
    for (int id = Objects.requireNonNull(quietIndex); id < write.transaction(); id++) {
      Summary earlier = history.findTransaction(id);
      if (earlier != null && earlier.session() == getSummary(write).session()) {
        return true;
      }
    }
    return false;
  }

  private boolean isVisibleToWriter(Summary other) {
    Summary writer = getSummary(write);
    return other.outcome() == Outcome.COMMITTED
        && history.getFaults().getQuietPeriods().keySet().stream()
            .anyMatch(
                index ->
                    other.end() < index
                        && index < writer.start()
                        && !history.getFaults().hasFaultDuring(index, writer.end()));
  }
}
