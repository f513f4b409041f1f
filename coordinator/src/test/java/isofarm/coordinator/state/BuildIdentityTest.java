package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Outcome;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Targets whose {@code BUILD} reply contains the drawn value of a setting. */
class BuildIdentityTest {
  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;

  @BeforeEach
  void setAlternatives(@TempDir Path directory) throws IOException {
    nights.setAlternatives(directory, "[1MB, 2MB]");
  }

  @ParameterizedTest
  @CsvSource({"v1,0", "v2,3"})
  void baselineIsUnusableOnlyIfItsCampaignNeverHadItsReply(String version, int expected) {
    startNight(farm.createHash(), "v1 1MB", "v1 2MB");
    publishCase("get");
    startNight(farm.createHash(), version + " 2MB", version + " 1MB");
    nights.reportAllRetests(Verdict.REPRODUCED);
    publishCase("scan");
    reportBaselineReply(version + " 2MB");

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(expected);
  }

  @Test
  @ExpectedToFail(value = "undrawn-setting-reply", withExceptions = AssertionError.class)
  void baselineMayHaveTheReplyOfASettingThatItsCampaignNeverDrew() {
    startNight(farm.createHash(), "v1 1MB", "v1 1MB");
    startNight(farm.createHash(), "v1 1MB", "v1 2MB");
    publishCase("get");
    reportBaselineReply("v1 2MB");

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true,v1,0", "true,v2,3", "false,v1,3"})
  void replyOfAnAddedValueIsAcceptedOnlyIfNothingElseChanged(
      boolean hasSameBundle, String version, int expected, @TempDir Path directory)
      throws IOException {
    String bundleHash = farm.createHash();
    startNight(bundleHash, "v1 1MB", "v1 2MB");
    nights.setAlternatives(directory, "[3MB, 1MB, 2MB]");
    startNight(hasSameBundle ? bundleHash : farm.createHash(), version + " 1MB", version + " 2MB");
    nights.build = version + " 3MB";
    nights.recordSeed(2, Map.of());
    farm.findingTarget = nights.campaign.target();
    publishCase("get");
    reportBaselineReply(nights.build);

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(expected);
  }

  @Test
  void baselineThatStartsTheTestedBuildIsUnusableUnderEverySetting() {
    startNight(farm.createHash(), "v1 1MB", "v1 2MB");
    startNight(farm.createHash(), "v2 1MB", "v2 2MB");
    publishCase("get");
    reportBaselineReply("v2 2MB");

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"v1,0", "v2,1"})
  void orderOfTheDrawnSettingsDoesNotEndAMuting(String version, int expected) {
    startNight(null, "v1 1MB", "v1 2MB");
    publishCase("get");
    nights.editGroup("g1", new GroupEdit.Mute(true));
    startNight(null, version + " 2MB", version + " 1MB");
    nights.reportAllRetests(Verdict.REPRODUCED);
    publishCase("scan");

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void unchangedReplyOfOneSettingDoesNotValidateTheBaselineOfAnother() {
    startNight(farm.createHash(), "v1 1MB", "v1 2MB");
    startNight(farm.createHash(), "v1 1MB", "v2 2MB");
    publishCase("get");
    reportBaselineReply("v2 2MB");

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"v1 2MB", "v1 1MB"})
  void changedReplyOfOneSettingIsAChangedBuild(String secondReply) {
    startNight(null, "v1 1MB", secondReply);
    publishCase("get");
    nights.editGroup("g1", new GroupEdit.Mute(true));
    startNight(null, "v1 1MB", "v2 2MB");
    nights.reportAllRetests(Verdict.REPRODUCED);
    publishCase("scan");

    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void failureCountsForItsBuildInAnyOrderOfTheDrawnSettings() {
    String bundleHash = farm.createHash();
    startNight(bundleHash, "v1 1MB", "v1 2MB");
    publishCase("get");
    startNight(bundleHash, "v1 2MB", "v1 1MB");
    nights.reportAllRetests(Verdict.ABSENT);

    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void controlIsExpectedToReplyAsUnderTheSettingsOfItsCase() {
    startNight(farm.createHash(), "v1 1MB", "v1 2MB");
    publishCase("get");
    startNight(farm.createHash(), "v1 1MB", "v1 2MB");

    assertThat(nights.listRetests()).extracting(Task.Retest::controlBuild).containsOnly("v1 2MB");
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

  private void reportBaselineReply(String reply) {
    BaselineResult baseline = new BaselineResult(reply, Verdict.REPRODUCED, "", null);
    for (Task.Backdate task : nights.listBackdateTasks()) {
      farm.runTask(
          task, new Outcome.Plain(new TaskResult.Backdated(null, nights.campaignId, baseline)));
    }
  }
}
