package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.Objects;

/**
 * Verifies that an earlier operation of its transaction contradicts a reply that gives no edge:
 * that of a read which ROLLBACKTO undid, of a PUTIF without a match, or of a DELETE with a count.
 */
final class HiddenReadVerifier {
  private final RecordedHistory history;
  private final Anomaly anomaly;
  private final Observation premise;
  private final Observation read;
  private final List<Statement> statements;

  HiddenReadVerifier(RecordedHistory history, Anomaly anomaly) {
    this.history = history;
    this.anomaly = anomaly;
    premise = anomaly.proof().observations().get(0);
    read = anomaly.proof().observations().get(1);
    statements = history.listStatements(read.transaction());
  }

  static boolean isApplicable(RecordedHistory history, Anomaly anomaly) {
    List<Observation> cited = anomaly.proof().observations();
    if (!anomaly.adyaClass().equals("internal") || cited.size() != 2) {
      return false;
    }
    Observation read = cited.get(1);
    return history.getTransaction(read.transaction()).outcome() == Outcome.COMMITTED
        && (read.verb().isWrite()
            || !history.listAccesses(read.transaction(), read.key()).contains(read));
  }

  void verifyAnomaly(ConsistencyModel checkedModel) {
    require(anomaly.signature().equals(anomaly.anomaly()), "the signature does not match the name");
    require(
        read.operation() >= 0 && read.operation() < statements.size() && isObserved(),
        "the history does not contain " + read);
    List<Observation> earlier = listAccessesBefore(read.operation());
    require(earlier.contains(premise), "the cited read does not follow " + premise);
    List<Observation> writes = earlier.stream().filter(each -> each.verb().isWrite()).toList();
    boolean isShown =
        switch (anomaly.anomaly()) {
          case "internal" ->
              !writes.isEmpty()
                  && writes.get(writes.size() - 1).equals(premise)
                  && writes.stream()
                      .anyMatch(
                          write -> write.value() != null || hasReply(write, Reply.ROW_DELETED));
          case "changed-reread" ->
              writes.isEmpty()
                  && premise.value() != null
                  && repeatsReads(
                      LevelVerifier.findPromisedModel(history, read.transaction(), checkedModel))
                  && repeatsReads(anomaly.weakestViolatedModel())
                  && hasOneOtherWriter();
          default -> false;
        };
    require(
        isShown && contradictsPremise(), "the cited operations do not show " + anomaly.anomaly());
  }

  /** Returns the accesses of the key that were in effect before operation {@code end}. */
  private List<Observation> listAccessesBefore(int end) {
    return new RecordedTransaction(read.transaction(), statements.subList(0, end))
        .listAccesses(read.key());
  }

  private boolean hasReply(Observation cited, Reply reply) {
    Statement statement = statements.get(cited.operation());
    return statement.request().verb() == cited.verb() && statement.reply().equals(reply);
  }

  private boolean isObserved() {
    if (read.verb() == Verb.PUTIF) {
      Request request = statements.get(read.operation()).request();
      return hasReply(read, Reply.MISMATCHED)
          && request.first().equals(read.key())
          && !request.second().equals(request.condition())
          && request.condition().equals(read.value());
    }
    return (read.verb().isRead() || hasReply(read, Reply.ROW_DELETED))
        && listAccessesBefore(read.operation() + 1).contains(read);
  }

  private boolean contradictsPremise() {
    String expected = premise.value();
    String result = read.value();
    if (read.verb() == Verb.DELETE) {
      return premise.verb() == Verb.DELETE;
    } else if (premise.verb() == Verb.APPEND) {
      return read.verb().isRead()
          && (result == null || !result.endsWith(Objects.requireNonNull(expected)));
    }
    return Objects.equals(expected, result) == (read.verb() == Verb.PUTIF);
  }

  private static boolean repeatsReads(ConsistencyModel model) {
    return model.implies(ConsistencyModel.READ_ATOMIC)
        || model.implies(ConsistencyModel.REPEATABLE_READ);
  }

  private boolean hasOneOtherWriter() {
    int readerEnd = history.getTransaction(read.transaction()).end();
    return history.listWrites(read.key()).stream()
            .map(Observation::transaction)
            .distinct()
            .filter(writer -> writer != read.transaction())
            .map(history::getTransaction)
            .filter(writer -> writer.outcome() != Outcome.ABORTED && writer.start() <= readerEnd)
            .count()
        <= 1;
  }
}
