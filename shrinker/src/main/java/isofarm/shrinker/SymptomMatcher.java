package isofarm.shrinker;

import isofarm.base.EnumNames;
import isofarm.execution.replay.Replay;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.Statement;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Schedule;
import java.util.List;
import java.util.Optional;

/**
 * Accepts a replay in which one peer still shows a {@link Symptom}, with or without an anomaly, and
 * with another write if the original one is gone. Its recordings cite the write, the access and the
 * peer's first operation in place of a proof, so that a reduction may remove everything else. They
 * are never stored or published.
 */
final class SymptomMatcher implements ReplayMatcher {
  private final Symptom.Kind kind;
  private final Anomaly anomaly;
  private final int writeId;
  private final int peerId;

  SymptomMatcher(Recording recording, Symptom symptom) {
    kind = symptom.kind();
    anomaly = recording.anomaly();
    writeId = recording.schedule().getId(symptom.write().stepIndex());
    peerId = recording.schedule().getId(symptom.peer().id());
  }

  @Override
  public Optional<Recording> matchReplay(Schedule schedule, Replay replay) {
    return matchRecording(schedule.mapReplay(replay));
  }

  Optional<Recording> matchRecording(Schedule recorded) {
    int peerIndex = recorded.findIndex(peerId);
    Transactions transactions = Transactions.splitSteps(recorded.getSteps());
    Transaction peer = peerIndex < 0 ? null : transactions.findTransaction(peerIndex);
    if (peer == null) {
      return Optional.empty();
    }
    int writeIndex = recorded.findIndex(writeId);
    SymptomFinder finder = new SymptomFinder(recorded.getSteps(), transactions);
    return transactions.listTransactions().stream()
        .filter(writer -> writer.id() != peer.id())
        .flatMap(
            writer ->
                writer.operations().stream()
                    .filter(write -> write.request().verb().isWrite())
                    .filter(write -> writeIndex < 0 || write.stepIndex() == writeIndex)
                    .flatMap(write -> finder.findSymptom(kind, writer, write, peer).stream()))
        .findFirst()
        .map(symptom -> new Recording(recorded, citeSymptom(symptom)));
  }

  private Anomaly citeSymptom(Symptom symptom) {
    String name = EnumNames.formatName(kind);
    List<Observation> cited =
        List.of(
            citeOperation(symptom.writer(), symptom.write()),
            citeOperation(symptom.peer(), symptom.access()),
            citeOperation(symptom.peer(), symptom.peer().operations().get(0)));
    return new Anomaly(
        name, name, name, anomaly.weakestViolatedModel(), new Proof(List.of(), cited));
  }

  private static Observation citeOperation(Transaction transaction, Statement operation) {
    return new Observation(
        transaction.id(),
        transaction.operations().indexOf(operation),
        operation.request().verb(),
        operation.request().first(),
        null);
  }
}
