package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.GroupEdit;
import isofarm.config.ExecutionMode;
import isofarm.history.finding.Cause;
import isofarm.verdict.FailOn;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every build has one race, which its first campaign has found in the sandbox. */
class NativeRaceTest {
  private static final String RACE_KEY = "intermediate-state+preemption:flush";
  private static final Cause CAUSE = FarmDriver.createCause(RACE_KEY, "A");

  private BuildDriver builds;
  private NightDriver nights;

  @BeforeEach
  void findRaceInTheSandbox(@TempDir Path directory) {
    builds = new BuildDriver(new FarmDriver(directory));
    nights = builds.nights;
    builds.farm.scheduleHasFault = true;
    builds.startBuild("A");
    builds.publishCase("A", RACE_KEY);
  }

  /** Adds a finding of a native run, whose reduction is a duplicate of the race's case. */
  private void addConvertedFinding() {
    builds.farm.scheduleHasFault = false;
    String id = builds.addFinding("A", "native");
    builds.farm.scheduleHasFault = true;
    nights.reduceFinding(id, CAUSE);
    builds.runReplays();
  }

  private void recordNativeRuns(int sightingRunCount) {
    IntStream.rangeClosed(1, 100)
        .forEach(
            number ->
                nights.recordSeed(
                    number, number <= sightingRunCount ? Map.of("native", 1) : Map.of()));
  }

  private void muteRace() {
    nights.finishNight();
    nights.editGroup("g1", new GroupEdit.Mute(true));
  }

  private void passNightsAndArchive() {
    for (int night = 0; night < 6; night++) {
      builds.startBuild("A");
      assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isZero();
      builds.farm.coordinator.archiveDueCampaigns();
    }
  }

  @Test
  void rebuildDoesNotPassAnUnexplainedNativeFailureUntilANewMuting() {
    muteRace();
    builds.startBuild("A");
    builds.publishCase("A", RACE_KEY);
    addConvertedFinding();
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(3);

    builds.startBuild("A");
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(3);

    muteRace();
    builds.startBuild("A");
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"SANDBOX,3", "NATIVE,0"})
  void nativeSightingDoesNotPassBehindAFindingOfTheSandbox(ExecutionMode mode, int exitCode) {
    recordNativeRuns(0);
    muteRace();
    builds.startBuild("A");
    builds.farm.findingTarget = builds.farm.findingTarget.withExecution(mode);
    builds.publishCase("A", RACE_KEY);
    nights.recordSeed(1, Map.of("A", 1));
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(exitCode);

    muteRace();
    builds.startBuild("A");
    builds.publishCase("A", RACE_KEY);
    nights.recordSeed(1, Map.of("A", 1));
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  /** The first verdict has reported the race, so no waiver lists the converted finding. */
  @Test
  void archivedAcceptedCampaignKeepsItsNativeRace() {
    nights.finishNight();
    builds.startBuild("A");
    builds.publishCase("A", RACE_KEY);
    addConvertedFinding();
    nights.finishNight();
    nights.acceptBuild();
    passNightsAndArchive();

    builds.startBuild("A");
    addConvertedFinding();

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isZero();
  }

  @Test
  void archivedMutedCampaignKeepsItsNativeRate() {
    addConvertedFinding();
    recordNativeRuns(2);
    muteRace();
    passNightsAndArchive();

    builds.startBuild("A");
    addConvertedFinding();
    recordNativeRuns(10);
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();

    builds.startBuild("A");
    addConvertedFinding();
    recordNativeRuns(40);
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(3);
  }
}
