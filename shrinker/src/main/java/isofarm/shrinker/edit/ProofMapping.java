package isofarm.shrinker.edit;

import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.Step;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/** Moves the proof of a recording to another schedule that has the cited steps. */
public final class ProofMapping {
  private ProofMapping() {}

  /** Returns the anomaly with the indexes of {@code target}. The caller must verify it. */
  public static Optional<Anomaly> mapProof(Recording source, Schedule target) {
    Anomaly anomaly = source.anomaly();
    Proof proof = anomaly.proof();
    Schedule schedule = source.schedule();
    LongUnaryOperator idMapper = id -> target.findIndex(schedule.getId((int) id));
    if (proof.listTransactions().stream().anyMatch(id -> idMapper.applyAsLong(id) < 0)
        || proof.listEvidence().stream()
            .anyMatch(cited -> mapObservation(schedule, cited, target).isEmpty())) {
      return Optional.empty();
    }
    return Optional.of(
        new Anomaly(
            anomaly.anomaly(),
            anomaly.adyaClass(),
            anomaly.signature(),
            anomaly.weakestViolatedModel(),
            proof.mapReferences(
                idMapper, cited -> mapObservation(schedule, cited, target).orElseThrow())));
  }

  private static Optional<Observation> mapObservation(
      Schedule source, Observation observation, Schedule target) {
    int beginIndex = (int) observation.transaction();
    int operationLimit = observation.operation() + 1;
    int stepIndex =
        listOperationSteps(source, beginIndex, operationLimit).getInt(observation.operation());
    int newBeginIndex = target.findIndex(source.getId(beginIndex));
    int newOperation =
        newBeginIndex < 0
            ? -1
            : listOperationSteps(target, newBeginIndex, operationLimit)
                .indexOf(target.findIndex(source.getId(stepIndex)));
    return newOperation < 0
        ? Optional.empty()
        : Optional.of(
            new Observation(
                newBeginIndex,
                newOperation,
                observation.verb(),
                observation.key(),
                observation.value()));
  }

  /** Returns the next {@code limit} operations of the session of step {@code beginIndex}. */
  private static IntList listOperationSteps(Schedule schedule, int beginIndex, int limit) {
    List<Step> steps = schedule.getSteps();
    int session = steps.get(beginIndex).session();
    IntList indexes = new IntArrayList();
    for (int index = beginIndex; index < steps.size() && indexes.size() < limit; index++) {
      Step step = steps.get(index);
      if (step.session() == session && step.request().verb().isOperation()) {
        indexes.add(index);
      }
    }
    return indexes;
  }
}
