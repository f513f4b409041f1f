package isofarm.shrinker.phenomenon;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Proof;
import isofarm.history.step.Request;
import isofarm.history.step.Transaction;
import isofarm.shrinker.schedule.Recording;
import java.util.List;

/**
 * The indexed form of a {@link Recording}.
 *
 * @param core the accesses that its proof cites. For a phenomenon that is a cycle, these are the
 *     source and the destination of each edge in turn
 */
public record Occurrence(Trace trace, List<Access> core) {
  public static Occurrence fromRecording(Recording recording) {
    Trace trace = new Trace(recording.schedule());
    return new Occurrence(
        trace,
        recording.failure().proof().listEvidence().stream()
            .flatMap(cited -> trace.findAccess(cited).stream())
            .toList());
  }

  /**
   * Returns a recording whose failure cites the core as a proof would, so that one reducer serves
   * anomalies and phenomena. That failure proves nothing, and is never reported.
   */
  public Recording toRecording(Phenomenon phenomenon) {
    Proof citations = new Proof(List.of(), core.stream().map(Access::toObservation).toList());
    return new Recording(
        trace.getSchedule(),
        new Anomaly(
            phenomenon.name(), "", phenomenon.name(), ConsistencyModel.SERIALIZABLE, citations));
  }

  /** Returns the index at which the last access of the core completed. */
  public int findEndIndex() {
    return core.stream().mapToInt(Access::replyIndex).max().orElse(0);
  }

  public boolean isCoreStep(int stepIndex) {
    return core.stream().anyMatch(access -> access.stepIndex() == stepIndex);
  }

  public boolean isCoreTransaction(Transaction transaction) {
    return core.stream().anyMatch(access -> access.transaction().id() == transaction.id());
  }

  public boolean coversCoreKey(Request request) {
    return core.stream().anyMatch(access -> request.coversKey(access.key()));
  }
}
