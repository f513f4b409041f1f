package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.history.run.RunStatistics;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What makes two builds differ, and how a waived build that did not run is noticed. */
class WaivedBuildTest {
  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;

  /** The worker rejects a stored build that has the tested build's reply instead of this one. */
  @Test
  void comparisonAndControlExpectTheReplyOfTheirOwnCampaign() {
    nights.startBuild("first", true);
    farm.publishCase("c1", "get", "key");
    nights.startBuild("second", true);
    assertThat(nights.listRetests()).extracting(Task.Retest::controlBuild).containsOnly("first");

    farm.publishCase("c2", "scan", "key");
    assertThat(nights.listComparisons())
        .extracting(Task.Compare::expectedBuild)
        .containsOnly("first");
  }

  @Test
  void controlIsExpectedToReplyAsUnderTheSettingsOfItsCase(@TempDir Path directory)
      throws IOException {
    nights.setAlternatives(directory, "[1MB, 2MB]");
    startNight(farm.createHash(), "v1 1MB", "v1 2MB");
    publishCase("get");
    startNight(farm.createHash(), "v1 1MB", "v1 2MB");

    assertThat(nights.listRetests()).extracting(Task.Retest::controlBuild).containsOnly("v1 2MB");
  }

  @Test
  void failureCountsForItsBuildInAnyOrderOfTheDrawnSettings(@TempDir Path directory)
      throws IOException {
    nights.setAlternatives(directory, "[1MB, 2MB]");
    String bundleHash = farm.createHash();
    startNight(bundleHash, "v1 1MB", "v1 2MB");
    publishCase("get");
    startNight(bundleHash, "v1 2MB", "v1 1MB");
    nights.reportAllRetests(Verdict.UNUSABLE);

    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"'[1MB, 2MB]',0", "'[1MB, 3MB]',1"})
  void changedAlternativeIsAChangedBuild(String alternatives, int expected, @TempDir Path directory)
      throws IOException {
    String bundleHash = farm.createHash();
    nights.setAlternatives(directory, "[1MB, 2MB]");
    muteFirstCase(bundleHash);
    nights.setAlternatives(directory, alternatives);
    nights.startNight(bundleHash);

    assertThat(judgeAddedVariant()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false,0", "true,1"})
  void variantOfABuildThatWasReplacedInPlaceIsNotMuted(boolean hasChangedFiles, int expected) {
    String bundleHash = farm.createHash();
    muteFirstCase(bundleHash);
    nights.startNight(bundleHash);
    nights.hasChangedFiles = hasChangedFiles;

    assertThat(judgeAddedVariant()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"ANY", "INTRODUCED"})
  void mutingDoesNotHideAnAbandonedComparison(FailOn failOn) {
    muteFirstCase(farm.createHash());
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "get", "key");
    nights.reportAllComparisons(Verdict.REPRODUCED);
    assertThat(nights.computeExitCode(failOn)).isZero();

    Outcome.Seed seed =
        new Outcome.Seed(
            nights.build, RunStatistics.ZERO, Map.of("get", 1), false, 1, List.of("c1"), false);
    farm.apply(new Command.RecordOffline("c2", "worker", 1, 1, seed), ResultStatus.class);

    assertThat(nights.computeExitCode(failOn)).isEqualTo(3);
  }

  private void muteFirstCase(String bundleHash) {
    nights.startNight(bundleHash);
    farm.publishCase("c1", "get", "key");
    nights.editGroup("g1", new GroupEdit.Mute(true));
  }

  /** Returns the exit code after a case that is absent on every other build. */
  private int judgeAddedVariant() {
    nights.recordSeed(0, Map.of());
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase(nights.campaignId, "scan", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    return nights.computeExitCode(FailOn.ANY);
  }

  private void startNight(String bundleHash, String firstReply, String secondReply) {
    nights.startNight(bundleHash);
    nights.build = firstReply;
    nights.recordSeed(0, Map.of());
    nights.build = secondReply;
    nights.recordSeed(1, Map.of());
  }

  private void publishCase(String variant) {
    farm.findingBuild = nights.build;
    farm.publishCase(nights.campaignId, variant, "key");
  }
}
