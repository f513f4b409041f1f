package isofarm.worker.trial;

import isofarm.base.Json;
import isofarm.execution.replay.Replay;
import isofarm.history.format.StepCodec;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** The content of a trial's result. Empty content means that the helper could not run the trial. */
final class TrialCodec {
  static final byte[] FAILURE = {};

  private record Content(
      byte[] steps,
      int[] sourceIndexes,
      int firstDivergentStep,
      List<Failure> failures,
      boolean complete,
      String targetLog) {}

  private TrialCodec() {}

  static byte[] encodeReplay(Replay replay) throws IOException {
    return Json.MAPPER.writeValueAsBytes(
        new Content(
            StepCodec.encodeSteps(replay.steps()),
            replay.sourceIndexes(),
            replay.firstDivergentStep(),
            List.copyOf(replay.failures()),
            replay.isComplete(),
            replay.targetLog()));
  }

  static Optional<Replay> decodeReplay(byte[] bytes) {
    if (bytes.length == 0) {
      return Optional.empty();
    }
    try {
      Content content = Json.MAPPER.readValue(bytes, Content.class);
      return Optional.of(
          new Replay(
              StepCodec.decodeSteps(content.steps()),
              content.sourceIndexes(),
              content.firstDivergentStep(),
              content.failures().stream().map(TargetFailure.class::cast).toList(),
              content.complete(),
              content.targetLog()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
