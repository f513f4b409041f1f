package isofarm.shrinker.schedule;

import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/** Moves a proof to another schedule that has the cited steps. */
public final class ProofMapping {
  private ProofMapping() {}

  /** Returns {@code anomaly} with the indexes of {@code target}. The caller must verify it. */
  public static Optional<Anomaly> mapProof(Schedule source, Anomaly anomaly, Schedule target) {
    Proof proof = anomaly.proof();
    LongUnaryOperator mapId = id -> target.findIndex(source.getId((int) id));
    if (proof.listTransactions().stream().anyMatch(id -> mapId.applyAsLong(id) < 0)) {
      return Optional.empty();
    }
    Proof mapped = proof.mapReferences(mapId, cited -> mapObservation(source, cited, target));
    return mapped.listEvidence().stream().anyMatch(cited -> cited.operation() < 0)
        ? Optional.empty()
        : Optional.of(
            new Anomaly(
                anomaly.anomaly(),
                anomaly.adyaClass(),
                anomaly.signature(),
                anomaly.weakestViolatedModel(),
                mapped));
  }

  /** The result's operation is -1 if {@code target} lacks it. */
  private static Observation mapObservation(Schedule source, Observation cited, Schedule target) {
    int beginIndex = (int) cited.transaction();
    int newBeginIndex = target.findIndex(source.getId(beginIndex));
    int id = listOperationIds(source, beginIndex, cited.operation() + 1).getInt(cited.operation());
    return new Observation(
        newBeginIndex,
        listOperationIds(target, newBeginIndex, cited.operation() + 1).indexOf(id),
        cited.verb(),
        cited.key(),
        cited.value());
  }

  /** Returns the next {@code limit} operations of the session of step {@code beginIndex}. */
  private static IntList listOperationIds(Schedule schedule, int beginIndex, int limit) {
    int session = schedule.getStep(beginIndex).session();
    IntList ids = new IntArrayList();
    for (int index = beginIndex; index < schedule.countSteps() && ids.size() < limit; index++) {
      if (schedule.getStep(index).session() == session && schedule.getStep(index).isOperation()) {
        ids.add(schedule.getId(index));
      }
    }
    return ids;
  }
}
