package isofarm.checker;

import isofarm.checker.inference.KeyAccesses;
import isofarm.checker.inference.ReadSources;
import isofarm.checker.inference.RegisterVersions;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Derivation;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import java.util.stream.IntStream;

/**
 * Serializable snapshot isolation, as in PostgreSQL, detects a conflict only between a reader and
 * the writer of the next version. A writer at a weaker level can therefore hide an anti-dependency
 * between two serializable transactions, but only if its version may lie between theirs.
 */
record WeakerWriters(History history, KeyAccesses keyAccesses, RegisterVersions versions) {
  /** Returns whether {@code anomaly} needs an anti-dependency that a weaker writer may hide. */
  boolean mayExplain(Anomaly anomaly) {
    return anomaly.weakestViolatedModel().implies(ConsistencyModel.REPEATABLE_READ)
        // A check of repeatable read also attributes the cycles of snapshot isolation to that
        // model.
        && (anomaly.adyaClass().startsWith("G2") || !anomaly.proof().derivations().isEmpty())
        && (anomaly.proof().listEdges().stream()
                .filter(edge -> edge.type().isAntiDependency())
                .anyMatch(edge -> mayHide(edge.evidence().get(0), edge.to()))
            || anomaly.proof().derivations().stream().anyMatch(this::mayExplain));
  }

  private boolean mayExplain(Derivation order) {
    return (order.read() != null && mayHide(order.read(), order.earlier().transaction()))
        || mayHideDelete(order.earlier(), order.later().transaction())
        || mayHideDelete(order.later(), order.earlier().transaction());
  }

  /**
   * A delete that finds no row is a read of an absent key. It cannot have missed a version up to
   * that of a writer which its transaction has seen.
   */
  private boolean mayHideDelete(Observation write, long writerId) {
    int access = findAccess(write);
    if (!versions.isBlindDelete(access) || history.isRowDelete(access)) {
      return false;
    }
    int key = history.getKey(access);
    int[] observedWriters = listObservedWriters(history.getTransaction(access), key);
    return IntStream.of(listWeakerWriters(key, writerId))
        .anyMatch(
            weaker -> IntStream.of(observedWriters).allMatch(each -> mayFollow(weaker, each)));
  }

  /**
   * Returns the committed transactions that put {@code key}, and whose writes {@code reader} read.
   */
  private int[] listObservedWriters(int reader, int key) {
    return IntStream.range(history.getAccessStart(reader), history.getAccessEnd(reader))
        .filter(access -> history.getVerb(access).isRead())
        .mapToObj(read -> new ReadSources(history, keyAccesses, read, 0))
        .flatMapToInt(result -> result.getSources().intStream().filter(result::isCertainSource))
        .map(history::getTransaction)
        .distinct()
        .filter(writer -> writer != reader && history.isCommitted(writer))
        .filter(
            writer ->
                IntStream.range(history.getAccessStart(writer), history.getAccessEnd(writer))
                    .anyMatch(
                        write ->
                            history.getKey(write) == key && history.getVerb(write).carriesValue()))
        .toArray();
  }

  private int[] listWeakerWriters(int key, long writerId) {
    int writerEnd = history.getEndPosition(history.findTransaction(writerId));
    return IntStream.range(keyAccesses.getStart(key), keyAccesses.getEnd(key))
        .map(keyAccesses::getAccess)
        .filter(access -> history.getVerb(access).isWrite())
        .map(history::getTransaction)
        .filter(
            other ->
                history.getOwnModel(other) != null
                    && history.getOutcome(other) != Outcome.ABORTED
                    && history.getStartPosition(other) <= writerEnd)
        .toArray();
  }

  private int findAccess(Observation cited) {
    int transaction = history.findTransaction(cited.transaction());
    return IntStream.range(history.getAccessStart(transaction), history.getAccessEnd(transaction))
        .filter(access -> history.getOperation(access) == cited.operation())
        .filter(access -> history.describeAccess(access).equals(cited))
        .findFirst()
        .orElseThrow();
  }

  private boolean mayHide(Observation cited, long writerId) {
    int read = findAccess(cited);
    int reader = history.getTransaction(read);
    int[] weakerWriters = listWeakerWriters(history.getKey(read), writerId);
    if (weakerWriters.length == 0) {
      return false;
    }
    String result = cited.value();
    // The initial state can always explain an absent key. A list's version is that of its last
    // element.
    int[] sources =
        new ReadSources(history, keyAccesses, read, 0)
            .getSources()
            .intStream()
            .filter(
                write -> {
                  String value = history.formatValue(write);
                  return result != null && value != null && result.endsWith(value);
                })
            .map(history::getTransaction)
            .filter(source -> source != reader)
            .toArray();
    return sources.length == 0
        || IntStream.of(weakerWriters)
            .anyMatch(
                weaker -> IntStream.of(sources).anyMatch(source -> mayFollow(weaker, source)));
  }

  /** Concurrent commits can install their versions in another order than that of their replies. */
  private boolean mayFollow(int weaker, int source) {
    return !history.isCommitted(weaker)
        || (weaker != source && history.getEndPosition(weaker) >= history.getStartPosition(source));
  }
}
