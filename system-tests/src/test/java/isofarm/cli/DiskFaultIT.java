package isofarm.cli;

import static isofarm.cli.IsofarmProcess.ROOT;
import static isofarm.cli.IsofarmProcess.runIsofarm;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.cli.IsofarmProcess.Result;
import isofarm.config.CampaignFile;
import isofarm.config.ExecutionMode;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.step.Action;
import isofarm.history.step.Action.DiskError;
import isofarm.history.step.DiskLoss;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.sandbox.Sandbox;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Disk faults on the store of log_store.py, which has one optional defect. */
class DiskFaultIT {
  private static final Path SERVER = ROOT.resolve("system-tests/src/test/resources/log_store.py");
  private static final Request BEGIN = new Request(Verb.BEGIN, "serializable", "");
  private static final Request WRITE = new Request(Verb.PUT, "x", "1");
  private static final Request CHECKPOINT = new Request(Verb.MAINTAIN, "checkpoint", "");
  private static final Action.Kill POWER_LOSS = new Action.Kill(1, /* losesPower= */ true);
  private static String python;

  @TempDir Path directory;

  @BeforeAll
  static void findInterpreter() throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    // The python3 of PATH can be a wrapper that makes each restart slow.
    Process process =
        new ProcessBuilder("python3", "-c", "import sys; print(sys.executable)").start();
    python = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
  }

  private Path writeCampaign(String defect, String faults) throws Exception {
    return Files.writeString(
        directory.resolve("campaign.yaml"),
        """
        target:
          command: [%s, -S, %s, "{port}", "{data_dir}", %s]
        isolation: serializable
        model: strict-serializable
        faults: [%s]
        """
            .formatted(python, SERVER, defect == null ? "" : defect, faults));
  }

  /** Executes {@code actions}, and then reads the key of {@link #WRITE} in a new session. */
  private Replay replayAndRead(String defect, Action... actions) throws Exception {
    Path campaign = writeCampaign(defect, "power-loss, disk-error, slow-disk");
    List<Step> steps =
        Stream.concat(
                Stream.of(actions)
                    .map(each -> new Step(each.hasSession() ? 1 : 0, each, Reply.OK, 0)),
                Stream.of(
                        new Action.AwaitRecovery(1, 60_000), BEGIN, new Request(Verb.GET, "x", ""))
                    .map(each -> new Step(each.hasSession() ? 2 : 0, each, Reply.OK, 0)))
            .toList();
    try (Target target =
            Targets.openTemporaryTarget(
                CampaignFile.readCampaign(campaign).target().withExecution(ExecutionMode.SANDBOX));
        Instance instance = target.startInstance()) {
      Replay replay = ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE);
      assertThat(replay.failures()).isEmpty();
      return replay;
    }
  }

  private static boolean hasWrite(Replay replay) {
    return replay.steps().get(replay.steps().size() - 1).reply().equals(new Reply.Value("1"));
  }

  @ParameterizedTest
  @CsvSource({", true", "unsynced-checkpoint, false"})
  void powerLossAfterTheDeletionOfTheLogNeedsASyncedCheckpoint(String defect, boolean survives)
      throws Exception {
    Replay replay =
        replayAndRead(
            defect,
            BEGIN,
            WRITE,
            Request.COMMIT,
            POWER_LOSS
                .withOutputCount(Action.Kill.Output.DELETION, 1)
                // The latest change is the deletion, which survives.
                .withLoss(new DiskLoss(0, List.of(2, 3))),
            CHECKPOINT,
            new Action.Start(1));

    assertThat(hasWrite(replay)).isEqualTo(survives);
    assertThat(replay.steps().get(3).effects())
        .startsWith("occurred after the deletion of log-0")
        .doesNotContain("lost the deletion of log-0");
  }

  @Test
  void syncOfANewFileAlsoPersistsItsDirectoryEntry() throws Exception {
    Stream<Action> fullSegment =
        Stream.generate(
                () -> List.<Action>of(BEGIN, new Request(Verb.PUT, "y", "2"), Request.COMMIT))
            .limit(8)
            .flatMap(List::stream);
    Action[] actions =
        Stream.concat(
                fullSegment,
                Stream.of(BEGIN, WRITE, Request.COMMIT, POWER_LOSS, new Action.Start(1)))
            .toArray(Action[]::new);

    assertThat(hasWrite(replayAndRead("unsynced-directory", actions))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "FAIL_WRITEBACK, 0, , false, false",
    "FAIL_WRITEBACK, 0, ignored-sync-error, true, false",
    "FAIL_SYNC, 0, , false, true",
    "FAIL_WRITE, 1, , false, false",
    "SHORTEN_WRITE, 1, ignored-sync-error, true, false",
    "FILL_DISK, 0, , false, false"
  })
  void exitAfterADiskErrorIsNoFailureAndTheRepairRestartsTheNode(
      DiskError.Kind kind, int passCount, String defect, boolean isAcknowledged, boolean survives)
      throws Exception {
    DiskError error = new DiskError(1, kind, passCount, 1);

    Replay replay = replayAndRead(defect, BEGIN, WRITE, error, Request.COMMIT, error.createEnd());

    assertThat(replay.steps().get(2).effects()).isNotEmpty();
    assertThat(replay.steps().get(3).reply()).isEqualTo(isAcknowledged ? Reply.OK : Reply.CLOSED);
    assertThat(hasWrite(replay)).isEqualTo(survives);
  }

  @Test
  void heldSyncBlocksACommitForAVirtualHour() throws Exception {
    Replay replay =
        replayAndRead(
            null,
            BEGIN,
            WRITE,
            new Action.HoldSync(1, 0, 1),
            Request.COMMIT,
            new Action.Sleep(3_600_000),
            new Action.ReleaseDisk(1));

    assertThat(replay.steps().get(2).effects()).containsExactly("held the fsync of log-0");
    assertThat(replay.steps().get(3).isBlocked()).isTrue();
    assertThat(hasWrite(replay)).isTrue();
  }

  @Test
  void unsyncedRenameIsFoundByDefaultAndShrunkToThatLossAndRetested() throws Exception {
    Path campaign = writeCampaign("unsynced-rename", "power-loss");
    Result fuzz;
    int seed = 0;
    do {
      seed++;
      fuzz =
          runIsofarm(
              directory,
              "fuzz",
              campaign,
              "--seed=" + seed,
              "--operations=300",
              "--out=run" + seed);
    } while (fuzz.exitCode() == 0 && seed < 30);
    assertThat(fuzz.exitCode()).as(fuzz.toString()).isEqualTo(1);
    Path finding;
    try (Stream<Path> files = Files.walk(directory.resolve("run" + seed))) {
      finding =
          files
              .filter(file -> file.toString().endsWith(".finding"))
              .sorted()
              .findFirst()
              .orElseThrow();
    }

    Result shrink = runIsofarm(directory, "shrink", finding, "--campaign", campaign, "--out=out");

    assertThat(shrink.stdout())
        .as(shrink.toString())
        .containsPattern("step \\d+ lost the renaming of checkpoint.tmp to checkpoint")
        .doesNotContain("of activity");

    // One more write in each commit gives the rename another number among the unsynced changes.
    Files.writeString(
        campaign,
        Files.readString(campaign)
            .replace("target:", "target:\n  env: {LOGS_ACKNOWLEDGEMENTS: \"1\"}"));
    assertThat(replayCase(campaign).exitCode()).isEqualTo(1);
    assertThat(replayCase(writeCampaign(null, "power-loss")).exitCode()).isZero();
  }

  private Result replayCase(Path campaign) throws Exception {
    try (Stream<Path> cases = Files.list(directory.resolve("out/cases"))) {
      Path file = cases.filter(each -> each.toString().endsWith(".json")).findFirst().orElseThrow();
      return runIsofarm(directory, "replay", file, "--campaign", campaign);
    }
  }

  @Test
  void correctStoreSurvivesEveryDiskFault() throws Exception {
    Path campaign = writeCampaign(null, "kill, power-loss, disk-error, slow-disk");

    Result result =
        runIsofarm(directory, "fuzz", campaign, "--seed=1", "--operations=3000", "--out=out");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(directory.resolve("out/history.jsonl")).content().contains("\"effects\"");
  }
}
