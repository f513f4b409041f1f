package isofarm.worker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.report.GroupStatus;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.Verdict;
import isofarm.base.InconclusiveException;
import isofarm.shim.Feature;
import isofarm.standin.engine.Bug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Retests in a campaign whose level, model, features or control differ from an earlier one's. */
class ChangedCampaignTest {
  private static final String SNAPSHOT = "snapshot-isolation";
  private static final String SERIALIZABLE = "serializable";

  private SimulatedFarm farm;

  @BeforeEach
  void startFarm(@TempDir Path directory) throws Exception {
    farm = new SimulatedFarm(directory, 1, Set.of(), Duration.ofSeconds(1), 1);
    farm.runUntil(report -> report.summary().state().hasEnded());
  }

  @AfterEach
  void closeFarm() {
    farm.close();
  }

  @Test
  void caseThatTheCorrectedModelAllowsDoesNotFail() throws Exception {
    assertThat(runNight("in-memory", SNAPSHOT, SERIALIZABLE)).isNotEmpty();

    assertThat(runNight("in-memory", SNAPSHOT, SNAPSHOT))
        .extracting(GroupSummary::verdict)
        .containsOnly(Verdict.ALLOWED);
    assertThat(runNight("in-memory", SNAPSHOT, SERIALIZABLE))
        .extracting(GroupSummary::verdict)
        .containsOnly(Verdict.REPRODUCED);
  }

  @Test
  void caseIsAbsentIfOnlyItsControlDoesNotStart() throws Exception {
    runBrokenNight(Bug.LOST_UPDATE);
    farm.addProgram(
        "broken",
        () -> {
          throw new InconclusiveException("the directory was deleted");
        });
    farm.restartWorker(0, true);

    assertThat(runNight("in-memory", SNAPSHOT, SNAPSHOT))
        .extracting(GroupSummary::verdict)
        .containsOnly(Verdict.ABSENT);
  }

  @Test
  void groupStaysFixedAfterItsTaskIsRetired() throws Exception {
    runBrokenNight(Bug.GC_IGNORES_READERS);
    assertThat(runNight("in-memory", SNAPSHOT, SNAPSHOT))
        .extracting(GroupSummary::status)
        .containsOnly(GroupStatus.FIXED);
    farm.addProgram(
        "without-tasks",
        () -> farm.startInstance(Set.of(), EnumSet.complementOf(EnumSet.of(Feature.MAINTAIN))));

    assertThat(runNight("without-tasks", SNAPSHOT, SNAPSHOT))
        .extracting(GroupSummary::status)
        .containsOnly(GroupStatus.FIXED);
  }

  @Test
  void groupStaysAbsentAfterTheBuildDropsAValueOfASetting() throws Exception {
    farm.addProgram(
        "legacy", () -> farm.startInstance(Set.of(Bug.LOST_UPDATE), EnumSet.allOf(Feature.class)));
    assertThat(runNightWithPrograms("[legacy, in-memory]")).isNotEmpty();
    farm.addProgram("legacy", () -> farm.startInstance(Set.of(), EnumSet.allOf(Feature.class)));
    farm.restartWorker(0, true);
    assertThat(runNightWithPrograms("[legacy, in-memory]"))
        .extracting(GroupSummary::verdict)
        .containsOnly(Verdict.ABSENT);
    farm.addProgram(
        "legacy",
        () -> {
          throw new InconclusiveException("unknown value");
        });

    assertThat(runNightWithPrograms("[in-memory, other]"))
        .extracting(GroupSummary::verdict)
        .containsOnly(Verdict.ABSENT);
  }

  private List<GroupSummary> runNightWithPrograms(String values)
      throws IOException, InterruptedException {
    farm.submitTarget(
        "{command: [server, '{port}', '{setting:program}'], settings: {program: " + values + "}}",
        SNAPSHOT,
        SNAPSHOT);
    farm.runUntil(report -> report.summary().state().hasEnded());
    return farm.getReport().groups();
  }

  private void runBrokenNight(Bug bug) throws IOException, InterruptedException {
    farm.addProgram("broken", () -> farm.startInstance(Set.of(bug), EnumSet.allOf(Feature.class)));
    assertThat(runNight("broken", SNAPSHOT, SNAPSHOT)).isNotEmpty();
  }

  private List<GroupSummary> runNight(String program, String isolation, String model)
      throws IOException, InterruptedException {
    farm.submitCampaign(program, isolation, model);
    farm.runUntil(report -> report.summary().state().hasEnded());
    return farm.getReport().groups();
  }
}
