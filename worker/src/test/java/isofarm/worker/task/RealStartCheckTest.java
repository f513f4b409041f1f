package isofarm.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.finding.Fingerprint;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.sandbox.Sandbox;
import isofarm.search.Sighting;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RealStartCheckTest {
  @TempDir private Path directory;

  @Test
  void sightingThatARealStartRepeatsIsConfirmed() throws Exception {
    assertThat(checkRecording(step -> step)).isEqualTo(RealStartCheck.Result.CONFIRMED);
  }

  @Test
  @ExpectedToFail(value = "snapshot-reply-in-checkpoint", withExceptions = AssertionError.class)
  void sightingAfterAReplyThatNoRealStartGivesIsNotConfirmed() throws Exception {
    UnaryOperator<Step> changeRead =
        step ->
            step.reply().equals(Reply.NIL)
                ? new Step(step.session(), step.action(), new Reply.Value("restored"), 0)
                : step;

    assertThat(checkRecording(changeRead)).isNotEqualTo(RealStartCheck.Result.CONFIRMED);
  }

  /** Records an error reply after another read, and applies {@code change} to each step. */
  private RealStartCheck.Result checkRecording(UnaryOperator<Step> change) throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    Files.copy(
        Path.of("../execution/src/test/resources/mirror_server.py"),
        directory.resolve("server.py"));
    String text =
        """
        target:
          command: [python3, server.py, '{port}', '{data_dir}', '{port:peer}', '{addresses:peer}']
        isolation: read-committed
        execution: sandbox
        """;
    Campaign campaign =
        CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text));
    List<Step> schedule =
        Stream.of("BEGIN read-committed", "GET x", "GET failing")
            .map(words -> Request.parseWords(List.of(words.split(" ", -1)), 0))
            .map(request -> new Step(1, request, Reply.OK, 0))
            .toList();
    try (Target target = Targets.openTarget(campaign.target(), directory);
        Instance instance = target.startInstance(7)) {
      Replay run = ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE);
      List<Step> steps = run.steps().stream().map(change).toList();
      Sighting sighting =
          new Sighting(run.failures().get(0), new Fingerprint("error", List.of(), 0), steps.size());
      return new RealStartCheck(campaign.model(), () -> {})
          .checkSightings(instance, steps, List.of(sighting));
    }
  }
}
