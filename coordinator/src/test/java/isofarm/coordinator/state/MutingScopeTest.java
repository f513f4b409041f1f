package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.report.GroupStatus;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.TargetSpec;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.Label;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Muting and history cover only what the user saw. */
class MutingScopeTest {
  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;

  @ParameterizedTest
  @EnumSource(names = {"ABSENT", "UNUSABLE"})
  void mutingEndsWhenTheBugReturns(Verdict verdictOnFix) {
    muteFirstCase(true);
    nights.startBuild("fixed", true);
    nights.reportAllRetests(verdictOnFix);
    for (int night = 0; night < 5; night++) {
      nights.startBuild("returned", true);
      nights.reportAllRetests(Verdict.REPRODUCED);
      nights.reportAllComparisons(Verdict.ABSENT);
      assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
    }
    nights.editGroup("g1", new GroupEdit.Mute(true));
    nights.startBuild("returned", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  @Test
  void mutingEndsAlthoughTheFixedCaseWasDeleted() {
    String caseId = muteFirstCase(false);
    nights.startBuild("first", false);
    nights.reportAllRetests(Verdict.ABSENT);
    farm.apply(new Command.DeleteFinding(caseId), Boolean.class);
    nights.startBuild("first", false);
    farm.publishCase("c3", "get", "key");
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "second,scan,false,1",
    "second,get,false,0",
    "first,scan,false,0",
    "second,scan,true,0"
  })
  void newVariantIsMutedOnlyIfTheMutedBuildHasIt(
      String build, String variant, boolean hasBundle, int expected) {
    muteFirstCase(hasBundle);
    nights.startBuild(build, hasBundle);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", variant, "key");
    nights.reportAllComparisons(Verdict.REPRODUCED);
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(names = {"ABSENT", "UNUSABLE"})
  void editsOfProvisionalGroupDoNotPassToALaterBug(Verdict verdictOnFix) {
    nights.startBuild("first", true);
    farm.addFinding("c1", "first bug");
    nights.editGroup(nights.getFirstGroup().id(), new GroupEdit.Mute(true));
    nights.editGroup(nights.getFirstGroup().id(), new GroupEdit.Annotate("ticket 42"));
    nights.startBuild("second", true);
    nights.reportAllRetests(verdictOnFix);
    farm.addFinding("c2", "second bug");
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();

    nights.startBuild("third", true);
    nights.reportVerdict(
        nights.listRetests().get(1), Verdict.REPRODUCED, farm.publishCase("c3", "x", "key"));
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
    assertThat(nights.getFirstGroup().note()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"second,false,new", "first,false,still-failing", "second,true,still-failing"})
  void reproductionInheritsHistoryOnlyIfTheEarlierBuildHasItsBug(
      String build, boolean hasBundle, String expected) {
    nights.startBuild("first", hasBundle);
    farm.addFinding("c1", "fingerprint");
    nights.startBuild(build, hasBundle);
    nights.reportVerdict(
        nights.listRetests().get(0), Verdict.REPRODUCED, farm.publishCase("c2", "x", "key"));
    assertThat(nights.listStatuses()).containsExactly("g1 " + expected);
  }

  @ParameterizedTest
  @CsvSource({"second,c2,new", "second,c1,new", "first,c2,still-failing"})
  void firstCaseIsNewIfItsFindingsWereReportedWithThoseOfAnOlderBuild(
      String buildName, String firstBadId, String expected) {
    assertStatusOfFirstCase(buildName, firstBadId, false, expected);
  }

  @Test
  @ExpectedToFail(value = "provisional-hides-new", withExceptions = AssertionError.class)
  void firstCaseIsNewIfAnOlderFindingAlsoFailsThroughTheAddedBug() {
    assertStatusOfFirstCase("second", "c1", true, "new");
  }

  private void assertStatusOfFirstCase(
      String buildName, String firstBadId, boolean reproducesOldFinding, String expected) {
    String firstHash = farm.createHash();
    String bundleHash = buildName.equals("first") ? firstHash : farm.createHash();
    nights.startNight(firstHash);
    farm.addFinding("c1", "fingerprint");
    for (int night = 2; night <= 3; night++) {
      nights.startNight(bundleHash);
      farm.addFinding("c" + night, "fingerprint");
      nights.finishNight();
      assertThat(nights.getFirstGroup().status()).isEqualTo(GroupStatus.STILL_FAILING);
    }
    nights.startNight(bundleHash);
    String caseId = farm.publishCase("c4", "x", "key");
    for (Task.Retest task : nights.listRetests()) {
      boolean isOld = task.findingId().startsWith("c1-") && !reproducesOldFinding;
      nights.reportVerdict(
          task, isOld ? Verdict.ABSENT : Verdict.REPRODUCED, isOld ? null : caseId);
    }
    Task.Backdate task = nights.listBackdateTasks().get(0);
    boolean isOld = firstBadId.equals("c1");
    BaselineResult baseline =
        task.baselineId() == null
            ? null
            : new BaselineResult("", isOld ? Verdict.REPRODUCED : Verdict.ABSENT, "", null);
    farm.runTask(
        task,
        new Outcome.Plain(new TaskResult.Backdated(isOld ? null : "c1", firstBadId, baseline)));
    farm.advanceSeconds(3);
    nights.finishNight();
    assertThat(nights.listStatuses()).contains("g1 " + expected);

    nights.startNight(bundleHash);
    for (Task.Retest retest : nights.listRetests()) {
      nights.reportVerdict(
          retest, retest.findingId().startsWith("c1-") ? Verdict.ABSENT : Verdict.REPRODUCED, null);
    }
    assertThat(nights.listStatuses()).contains("g1 still-failing");
  }

  @ParameterizedTest
  @CsvSource({"second,ABSENT,1", "second,UNDECIDABLE,0", "first,ABSENT,0"})
  void unreducedFindingOfAChangedBuildIsNewIfAllEarlierOnesAreAbsent(
      String buildName, Verdict verdict, int expected) {
    nights.startBuild("first", false);
    farm.addFinding("c1", "fingerprint");
    nights.startBuild(buildName, false);
    nights.reportAllRetests(verdict);
    farm.addFinding("c2", "fingerprint");

    assertThat(nights.computeExitCode(FailOn.NEW, FailOn.REGRESSED)).isEqualTo(expected);
  }

  @Test
  void nightThatIsNoBaselinePassesOnItsMutingIfTheCaseFailsOnItsBuild() {
    nights.startBuild("good", true);
    nights.startBuild("bad-1", true);
    farm.addFinding("c2", "fingerprint");
    nights.startBuild("bad-2", true);
    nights.editGroup(nights.getFirstGroup().id(), new GroupEdit.Mute(true));
    nights.reportVerdict(
        nights.listRetests().get(0), Verdict.REPRODUCED, farm.publishCase("c3", "x", "key"));
    farm.runTask(
        nights.listBackdateTasks().get(0),
        new Outcome.Plain(
            new TaskResult.Backdated(
                "c1", "c2", new BaselineResult("", Verdict.ABSENT, "", null))));
    farm.advanceSeconds(3);
    assertThat(nights.getReport().groups())
        .singleElement()
        .extracting(GroupSummary::status, GroupSummary::introduced, GroupSummary::muted)
        .containsExactly(GroupStatus.STILL_FAILING, true, true);
  }

  @ParameterizedTest
  @CsvSource({"second,1", "first,0"})
  void unreducedCrashJoinsAnOlderCrashOnlyOnAnUnchangedBuild(String build, int expected) {
    farm.anomaly = "crash";
    muteFirstCase(false);
    nights.startBuild(build, false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.addFinding("c2", "get");

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
    assertThat(nights.getReport().groups()).filteredOn(GroupSummary::provisional).hasSize(expected);
  }

  @Test
  void deletionOfTheRetestedCaseKeepsTheFix() {
    nights.startBuild("first", true);
    String firstId = farm.publishCase("c1", "x", "key");
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "x", "key");
    nights.startBuild("fixed", true);
    farm.runTask(
        nights.listRetests().get(0),
        new Outcome.Plain(
            new TaskResult.Retested(
                Verdict.ABSENT, "", NightDriver.NO_HIT, NightDriver.HIT, null)));
    nights.endCampaign();
    farm.apply(new Command.DeleteFinding(firstId), Boolean.class);
    assertThat(nights.listStatuses()).containsExactly("g1 fixed");

    nights.startBuild("returned", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    assertThat(nights.listStatuses()).containsExactly("g1 regressed");
  }

  @Test
  void reportedBugIsNotNewIfFuzzingClassifiesItBeforeItsReproduction() {
    nights.startBuild("first", true);
    farm.addFinding("c1", "fingerprint");
    nights.startBuild("second", true);
    nights.reportVerdict(
        nights.listRetests().get(0), Verdict.REPRODUCED, farm.addFinding("c2", "retest"));
    farm.publishCase("c2", "fingerprint", "key");
    assertThat(nights.listStatuses()).containsExactly("g1 still-failing");

    nights.reportAllComparisons(Verdict.ABSENT);
    assertThat(nights.computeExitCode(FailOn.NEW)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false,,,1", "true,c1,c2,1", "true,,c1,0"})
  void variantThatItsFirstNightMissedIsComparedWithTheMutedBuild(
      boolean hasBundle, String lastGoodId, String firstBadId, int expected) {
    muteFirstCase(hasBundle);
    for (int night = 0; night < 2; night++) {
      nights.startBuild("second", hasBundle);
      nights.reportAllRetests(Verdict.REPRODUCED);
    }
    farm.publishCase("c3", "scan", "key");
    for (Task.Backdate task : nights.listBackdateTasks()) {
      assertThat(task.earlierCampaignIds()).containsExactly("c2", "c1");
      farm.runTask(
          task,
          new Outcome.Plain(
              new TaskResult.Backdated(
                  lastGoodId, firstBadId, new BaselineResult("", Verdict.REPRODUCED, "", null))));
    }
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void newVariantThatIsPendingForANightIsNotMuted() {
    muteFirstCase(false);
    nights.startBuild("second", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.addReducedFinding("c2", "scan", "key");
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
    nights.startBuild("second", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c3", "scan", "key");
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void reproductionWithTheSameRepliesInheritsMutingAndHistoryWithoutABundle() {
    nights.startBuild("first", false);
    farm.addFinding("c1", "fingerprint");
    nights.editGroup(nights.getFirstGroup().id(), new GroupEdit.Mute(true));
    nights.startBuild("second", false);
    String id =
        farm.addFinding(
            "c2", new Fingerprint("retest", List.of(Fingerprint.SAME_REPLIES)), null, null);
    nights.reportVerdict(nights.listRetests().get(0), Verdict.REPRODUCED, id);
    Cause cause = FarmDriver.createCause("key", "x");
    nights.reduceFinding(id, cause);
    nights.publishFinding(id, farm.createCase(4, Label.CONFIRMED, cause));
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
    assertThat(nights.listStatuses()).containsExactly("g1 still-failing");
  }

  @Test
  void mergeOfAProvisionalGroupMovesOnlyItsPresentFindings() {
    muteFirstCase(true);
    farm.addFinding("c1", "first bug");
    nights.editGroup(nights.getReport().groups().get(1).id(), new GroupEdit.Merge("g1"));
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.addFinding("c2", "second bug");
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void mutingDoesNotCoverAReturnThatTheRunningCampaignShowsLater() {
    muteFirstCase(true);
    nights.startBuild("fixed", true);
    nights.reportAllRetests(Verdict.ABSENT);
    nights.startBuild("returned", true);
    nights.editGroup("g1", new GroupEdit.Mute(true));
    nights.reportAllRetests(Verdict.REPRODUCED);
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void mutingOfAnEarlierReleaseCoversEarlierReturnsOnly() {
    muteFirstCase(true);
    for (int expected : List.of(0, 1)) {
      nights.startBuild("fixed", true);
      nights.reportAllRetests(Verdict.ABSENT);
      nights.startBuild("returned", true);
      nights.reportAllRetests(Verdict.REPRODUCED);
      if (expected == 0) {
        farm.machine.readState(view -> view.state.getGroup("g1")).mutedCampaignIndex = null;
      }
      assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
    }
  }

  @Test
  void noteDoesNotExtendTheMutingOfAProvisionalGroup() {
    nights.startBuild("first", true);
    farm.addFinding("c1", "first bug");
    String groupId = nights.getFirstGroup().id();
    nights.editGroup(groupId, new GroupEdit.Mute(true));
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.ABSENT);
    farm.addFinding("c2", "second bug");
    nights.editGroup(groupId, new GroupEdit.Annotate("ticket 42"));
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
    nights.startBuild("third", true);
    nights.reportVerdict(
        nights.listRetests().get(1), Verdict.REPRODUCED, farm.publishCase("c3", "x", "key"));
    nights.reportAllComparisons(Verdict.REPRODUCED);
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"old,new,1", "old,old,0", ",new,1", ",old,0"})
  void variantOfABuildThatWasReplacedInPlaceIsNotMuted(
      String mutedDigest, String lastDigest, int expected) {
    nights.programDigest = mutedDigest;
    muteFirstCase(false);
    for (String digest : List.of("old", lastDigest)) {
      nights.programDigest = digest;
      nights.startBuild("first", false);
      nights.reportAllRetests(Verdict.REPRODUCED);
    }
    farm.publishCase("c3", "scan", "key");

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"fixed,returned,1", "fixed,first,1", "first,first,0"})
  void mutingEndsAtAReturnAfterALapseUnlessTheBuildIsUnchanged(
      String secondBuild, String thirdBuild, int expected) {
    muteFirstCase(false);
    nights.startBuild(secondBuild, false);
    nights.reportAllRetests(Verdict.UNDECIDABLE);
    List.of(1, 2).forEach(index -> nights.recordSeed(index, Map.of()));
    assertThat(nights.listStatuses()).containsExactly("g1 lapsed");
    nights.startBuild(thirdBuild, false);
    nights.reportAllRetests(Verdict.UNDECIDABLE);
    farm.publishCase("c3", "get", "key");

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true,get,0", "true,scan,1", "false,get,0", "false,scan,1"})
  void deletionOfAMutedFindingKeepsTheScopeOfItsMuting(
      boolean precedesReduction, String variant, int expected) {
    nights.startBuild("first", false);
    String mutedId = farm.addFinding("c1", "fingerprint");
    nights.editGroup(nights.getFirstGroup().id(), new GroupEdit.Mute(true));
    nights.editGroup(nights.getFirstGroup().id(), new GroupEdit.Annotate("ticket 42"));
    nights.startBuild("second", false);
    String id =
        farm.addFinding(
            "c2", new Fingerprint("retest", List.of(Fingerprint.SAME_REPLIES)), null, null);
    nights.reportVerdict(nights.listRetests().get(0), Verdict.REPRODUCED, id);
    if (precedesReduction) {
      farm.deleteFinding(mutedId);
    }
    Cause cause = FarmDriver.createCause("key", "get");
    nights.reduceFinding(id, cause);
    nights.publishFinding(id, farm.createCase(4, Label.CONFIRMED, cause));
    farm.deleteFinding(mutedId);
    nights.startBuild("third", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c3", variant, "key");

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
    assertThat(nights.getFirstGroup().note()).isEqualTo("ticket 42");
  }

  @Test
  void deletionOfTheMutedCaseKeepsLaterCasesMuted() {
    String caseId = muteFirstCase(false);
    nights.startBuild("second", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "get", "key");
    farm.deleteFinding(caseId);

    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"second,false,1", "second,true,0", "first,false,0"})
  void fingerprintKeyAloneDoesNotMuteAFindingOfAChangedBuild(
      String build, boolean isReduced, int expected) {
    muteFirstCase(false);
    nights.startBuild(build, false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    String id = farm.addFinding("c2", "get");
    if (isReduced) {
      nights.reduceFinding(id, FarmDriver.createCause("key", "get"));
    }

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void variantThatWasReducedWithoutTheBaselineIsNotMuted() {
    muteFirstCase(true);
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    reduceWithoutBaseline(FarmDriver.createCause("key", "scan"));

    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void causeThatWasReducedWithoutTheBaselineIsNoFurtherCaseOfAnOlderGroup() {
    nights.startBuild("first", true);
    farm.publishCase("c1", "get", "key");
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    reduceWithoutBaseline(FarmDriver.createCause("key+scan", "scan"));

    assertThat(nights.computeExitCode(FailOn.NEW)).isOne();
  }

  @Test
  void unreducedFindingOfAnOlderGroupLeavesIntroducedUnknown() {
    nights.startBuild("first", true);
    farm.publishCase("c1", "get", "key");
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.addFinding("c2", "get");

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(3);
    nights.startBuild("third", true);
    assertThat(farm.coordinator.getDefinition("c3").baselineId()).isEqualTo("c1");
  }

  @ParameterizedTest
  @CsvSource({"CONFIRMED,1", "FLAKY,0"})
  void findingThatDoesNotReplayIsMutedOnlyWithAnIntermittentBug(Label label, int expected) {
    nights.startBuild("first", false);
    nights.publishFinding(
        farm.addReducedFinding("c1", "get", "key"),
        farm.createCase(4, label, FarmDriver.createCause("key", "get")));
    nights.editGroup("g1", new GroupEdit.Mute(true));
    nights.startBuild("second", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.runTask(
        new Task.Reduce(0, "c2", farm.addFinding("c2", "get"), false, 0),
        new Outcome.Plain(FarmDriver.NOT_REPRODUCED));

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void addedVariantOfAnUnmutedGroupDoesNotPassWithoutABaseline() {
    nights.startBuild("first", false);
    farm.publishCase("c1", "get", "key");
    nights.startBuild("second", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "scan", "key");

    assertThat(nights.computeExitCode(FailOn.NEW, FailOn.REGRESSED)).isEqualTo(3);
    nights.startBuild("third", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c3", "scan", "key");
    assertThat(nights.computeExitCode(FailOn.NEW, FailOn.REGRESSED)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "second,false,read/replaced-scan+gc,3",
    "second,false,read+flush,3",
    "second,false,read,3",
    "second,false,read+gc,0",
    "second,false,read/scan+gc,0",
    "second,false,read+abort+gc,0",
    "first,false,read/replaced-scan+gc,0",
    "second,true,read/replaced-scan+gc,0"
  })
  void variantIsUnverifiedOnlyIfNothingShowsThatAnEarlierBuildHasIt(
      String buildName, boolean hasBundle, String variant, int expected) {
    nights.startBuild("first", hasBundle);
    farm.publishCase("c1", "read+gc", "key");
    nights.startBuild(buildName, hasBundle);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.addReducedFinding("c2", variant, "key");

    assertThat(nights.computeExitCode(FailOn.NEW)).isEqualTo(expected);
    assertThat(nights.computeExitCode(FailOn.REGRESSED)).isZero();
  }

  @Test
  @ExpectedToFail(value = "known-4", withExceptions = AssertionError.class)
  void addedCaseWithAFurtherConditionDoesNotPassWithoutABaseline() {
    nights.startBuild("first", false);
    farm.publishCase("c1", "read+gc", "key");
    nights.startBuild("second", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "read+abort+gc", "key");

    assertThat(nights.computeExitCode(FailOn.NEW)).isNotZero();
  }

  @ParameterizedTest
  @CsvSource({"c1,c2,0", "c2,c3,1"})
  void introducedCaseJoinsAPendingGroupOnlyIfItFailsOnTheBuildOfThatGroup(
      String lastGoodId, String firstBadId, int expected) {
    nights.startBuild("first", true);
    nights.startBuild("second", true);
    farm.addReducedFinding("c2", "get", "key");
    nights.startBuild("third", true);
    nights.reportVerdict(
        nights.listRetests().get(0), Verdict.REPRODUCED, farm.addFinding("c3", "retest"));
    farm.publishCase("c3", "scan", "key");
    BaselineResult baseline = new BaselineResult("", Verdict.ABSENT, "", null);
    farm.runTask(
        nights.listBackdateTasks().get(0),
        new Outcome.Plain(new TaskResult.Backdated(lastGoodId, firstBadId, baseline)));
    farm.advanceSeconds(3);

    assertThat(nights.computeExitCode(FailOn.NEW)).isEqualTo(expected);
    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isOne();
  }

  @Test
  void variantOfACancelledCampaignIsStillUnverified() {
    nights.startBuild("first", false);
    farm.publishCase("c1", "get", "key");
    nights.startBuild("second", false);
    farm.publishCase("c2", "scan", "key");
    farm.cancelCampaign("c2");
    nights.startBuild("second", false);
    nights.reportAllRetests(Verdict.REPRODUCED);

    assertThat(nights.computeExitCode(FailOn.NEW)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"REPRODUCED,1", "ABSENT,0"})
  void mutingEndsWhenANamedBaselineHasFixedTheBug(Verdict firstVerdict, int expected) {
    setNamedBaseline();
    muteFirstCase(true);
    nights.reportAllComparisons(firstVerdict);
    nights.startBuild("branch", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    nights.reportAllComparisons(Verdict.ABSENT);

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(expected);
  }

  @Test
  void mutingDoesNotHideAnAbandonedComparison() {
    muteFirstCase(true);
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    reduceWithoutBaseline(FarmDriver.createCause("key", "get"));

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(3);
    nights.startBuild("third", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    assertThat(farm.coordinator.getDefinition("c3").baselineId()).isEqualTo("c1");
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  @Test
  void changedAlternativeIsAChangedBuild(@TempDir Path directory) throws IOException {
    nights.setAlternatives(directory, "[1MB, 2MB]");
    muteFirstCase(false);
    nights.setAlternatives(directory, "[1MB, 3MB]");
    nights.startBuild("first", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "scan", "key");

    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void mutingEndsAtAReturnWithoutABaseline() {
    muteFirstCase(false);
    nights.startBuild("fixed", false);
    nights.reportAllRetests(Verdict.ABSENT);
    nights.startBuild("returned", false);
    nights.reportAllRetests(Verdict.REPRODUCED);

    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void baselineThatNeverStartsAgainSuspendsAMutingOnce() {
    muteFirstCase(true);
    String bundleHash = farm.createHash();
    for (int expected : List.of(1, 0)) {
      nights.startNight(bundleHash);
      nights.reportAllRetests(Verdict.REPRODUCED);
      reduceWithoutBaseline(FarmDriver.createCause("key", "get"));

      assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
    }
  }

  @Test
  void secondChangedBuildWithoutItsBaselineIsNotMutedAndReplacesThatBaseline() {
    muteFirstCase(true);
    for (String buildName : List.of("second", "third")) {
      nights.startBuild(buildName, true);
      nights.reportAllRetests(Verdict.REPRODUCED);
      reduceWithoutBaseline(FarmDriver.createCause("key", "get"));

      assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
    }
    nights.startBuild("fourth", true);
    nights.reportAllRetests(Verdict.REPRODUCED);

    assertThat(farm.coordinator.getDefinition("c4").baselineId()).isEqualTo("c3");
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  @Test
  @ExpectedToFail(value = "baseline-held-forever", withExceptions = AssertionError.class)
  void secondNightWithoutItsBaselineReplacesItDespiteAnUnmutedGroup() {
    assertExitCodesWithoutBaseline(true, List.of(3, 3, 0));
  }

  /** The group can have gained the variant of an added bug. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void oldCaseOfAnUncomparedGroupDoesNotReplaceTheBaseline(boolean failsInReduction) {
    assertExitCodesWithoutBaseline(failsInReduction, List.of(3, 3, 3));
  }

  private void assertExitCodesWithoutBaseline(
      boolean failsInReduction, List<Integer> expectedCodes) {
    nights.startBuild("first", true);
    farm.publishCase("c1", "get", "key");
    String bundleHash = farm.createHash();
    for (int expected : expectedCodes) {
      nights.startNight(bundleHash);
      nights.reportAllRetests(Verdict.REPRODUCED);
      boolean lacksBaseline =
          farm.coordinator.getDefinition(nights.campaignId).baselineId().equals("c1");
      if (lacksBaseline && failsInReduction) {
        reduceWithoutBaseline(FarmDriver.createCause("key", "get"));
      } else if (lacksBaseline) {
        farm.publishCase(nights.campaignId, "get", "key");
        BaselineResult baseline = new BaselineResult("", Verdict.UNUSABLE, "", null);
        farm.runTask(
            nights.listBackdateTasks().get(0),
            new Outcome.Plain(new TaskResult.Backdated(null, nights.campaignId, baseline, true)));
      }

      assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"true,3", "false,0"})
  void expiredBaselineSuspendsTheMutingOfAChangedBuildOnce(boolean isChanged, int expected) {
    String mutedHash = farm.createHash();
    nights.startNight(mutedHash);
    farm.publishCase("c1", "get", "key");
    nights.editGroup("g1", new GroupEdit.Mute(true));
    String baselineHash = farm.createHash();
    nights.startNight(baselineHash);
    nights.reportAllRetests(Verdict.REPRODUCED);
    nights.finishNight();
    farm.machine.readState(view -> view.state.bundles.remove(baselineHash));
    String bundleHash = isChanged ? farm.createHash() : mutedHash;

    for (int exitCode : List.of(expected, 0)) {
      nights.startCampaign(bundleHash);
      nights.reportAllRetests(Verdict.REPRODUCED);
      assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(exitCode);
    }
  }

  @ParameterizedTest
  @CsvSource({"c1,false,1", ",false,0", "c1,true,0"})
  void remainderOfAnIntroducedBugIsNotMutedWithTheOlderGroupOfItsCause(
      String lastGoodId, boolean mutesBothGroups, int expected) {
    runNightsWithAPartialFix(lastGoodId, mutesBothGroups);

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void retestOfTheRemainderOfAnIntroducedBugIsNotMuted() {
    runNightsWithAPartialFix("c1", false);
    nights.startBuild("fourth", true);
    for (Task.Retest task : nights.listRetests()) {
      nights.reportVerdict(
          task, task.findingId().startsWith("c2-") ? Verdict.ABSENT : Verdict.REPRODUCED, null);
    }

    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  private void runNightsWithAPartialFix(String lastGoodId, boolean mutesBothGroups) {
    muteFirstCase(true);
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "get", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    nights.editGroup("g2", new GroupEdit.Mute(mutesBothGroups));
    nights.startBuild("third", true);
    nights.reportVerdict(nights.listRetests().get(0), Verdict.REPRODUCED, null);
    nights.reportAllRetests(Verdict.ABSENT);
    farm.publishCase("c3", "get", "key");
    Task.Backdate task = nights.listBackdateTasks().get(0);
    assertThat(task.earlierCampaignIds()).containsExactly("c2", "c1");
    BaselineResult baseline = new BaselineResult("", Verdict.REPRODUCED, "", null);
    String firstBadId = lastGoodId == null ? "c1" : "c2";
    farm.runTask(
        task, new Outcome.Plain(new TaskResult.Backdated(lastGoodId, firstBadId, baseline)));
  }

  @Test
  void findingWithAnotherSettingIsNotMutedWithoutAReplayOnTheMutedBuild(@TempDir Path directory)
      throws IOException {
    TargetSpec otherTarget = setTwoValues(directory);
    runNightsWithAPartialFix(null, false);
    farm.findingTarget = otherTarget;
    farm.addReducedFinding("c3", "get", "key");

    assertThat(nights.computeExitCode(FailOn.ANY)).isNotZero();
  }

  @ParameterizedTest
  @CsvSource({"c1,c2,1", ",c1,0", ",,1"})
  void drainWaitsForOneCaseOfEachValueAndItsReplayDecidesTheMuting(
      String lastGoodId, String firstBadId, int expected, @TempDir Path directory)
      throws IOException {
    TargetSpec otherTarget = setTwoValues(directory);
    runNightsWithAPartialFix(null, false);
    farm.addReducedFinding("c3", "get", "key");
    farm.findingTarget = otherTarget;
    String findingId = farm.addReducedFinding("c3", "get", "key");
    farm.addReducedFinding("c3", "get", "key");
    assertThat(listRequiredPublications()).containsExactly(findingId);

    nights.publishFinding(
        findingId, farm.createCase(4, Label.CONFIRMED, FarmDriver.createCause("key", "get")));
    assertThat(listRequiredPublications()).isEmpty();
    if (firstBadId != null) {
      BaselineResult baseline = new BaselineResult("", Verdict.REPRODUCED, "", null);
      farm.runTask(
          nights.listBackdateTasks().get(0),
          new Outcome.Plain(new TaskResult.Backdated(lastGoodId, firstBadId, baseline)));
    }
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void fixOfAnIntroducedBugRestoresTheMutingWithoutARetainedBuild(@TempDir Path directory)
      throws IOException {
    TargetSpec otherTarget = setTwoValues(directory);
    setNamedBaseline();
    muteFirstCase(false);
    nights.reportAllComparisons(Verdict.REPRODUCED);
    nights.startBuild("second", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    nights.reportAllComparisons(Verdict.REPRODUCED);
    farm.publishCase("c2", "get", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    nights.startBuild("third", false);
    nights.reportVerdict(nights.listRetests().get(0), Verdict.REPRODUCED, null);
    nights.reportAllRetests(Verdict.ABSENT);
    farm.findingTarget = otherTarget;
    farm.publishCase("c3", "get", "key");
    nights.reportAllComparisons(Verdict.REPRODUCED);

    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  /** Each value has a case that fails on the muted build, but the last combination has none. */
  @Test
  @ExpectedToFail(value = "partial-fix-of-settings", withExceptions = AssertionError.class)
  void findingWithAnotherCombinationIsNotMutedWithoutAReplayOnTheMutedBuild(@TempDir Path directory)
      throws IOException {
    List<TargetSpec> targets = new ArrayList<>();
    for (String settings :
        List.of("x: [b, a], y: [b, a]", "x: [a, b], y: [b, a]", "x: [a, b], y: [a, b]")) {
      String text =
          "{isolation: serializable, target: {command: [server, '{port}', '{setting:x}', '{setting:y}'], settings: {"
              + settings
              + "}}}";
      targets.add(
          CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text)).target());
    }
    farm.findingTarget = targets.get(2);
    nights.campaign = nights.campaign.withTarget(farm.findingTarget);
    runNightsWithAPartialFix(null, false);
    farm.findingTarget = targets.get(0);
    farm.publishCase("c3", "get", "key");
    BaselineResult baseline = new BaselineResult("", Verdict.REPRODUCED, "", null);
    farm.runTask(
        nights.listBackdateTasks().get(0),
        new Outcome.Plain(new TaskResult.Backdated(null, "c1", baseline)));
    farm.findingTarget = targets.get(1);
    farm.addReducedFinding("c3", "get", "key");

    assertThat(nights.computeExitCode(FailOn.ANY)).as("exit code").isNotZero();
  }

  @Test
  void mutingOfTheIntroducedGroupCoversEveryValue(@TempDir Path directory) throws IOException {
    TargetSpec otherTarget = setTwoValues(directory);
    runNightsWithAPartialFix(null, true);
    farm.findingTarget = otherTarget;
    farm.addReducedFinding("c3", "get", "key");

    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void furtherValueNeedsNoCaseUnlessItsCauseWasIntroduced(
      boolean isChanged, @TempDir Path directory) throws IOException {
    TargetSpec otherTarget = setTwoValues(directory);
    muteFirstCase(isChanged);
    nights.startBuild(isChanged ? "second" : "first", isChanged);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "get", "key");
    nights.reportAllComparisons(Verdict.REPRODUCED);
    farm.findingTarget = otherTarget;
    farm.addReducedFinding("c2", "get", "key");

    assertThat(listRequiredPublications()).isEmpty();
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  /** The baseline's command lacks the placeholder, so it starts under no value of the setting. */
  @Test
  @ExpectedToFail(value = "added-setting-suspends-muting", withExceptions = AssertionError.class)
  void addedPlaceholderKeepsTheMutingOfAnUnchangedBundle(@TempDir Path directory)
      throws IOException {
    String bundleHash = farm.createHash();
    nights.startNight(bundleHash);
    farm.publishCase("c1", "get", "key");
    nights.editGroup("g1", new GroupEdit.Mute(true));
    setTwoValues(directory);
    nights.startNight(bundleHash);
    nights.reportAllRetests(Verdict.REPRODUCED);
    reduceWithoutBaseline(FarmDriver.createCause("key", "get"));

    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  /** Gives later findings the first value of a setting, and returns a target with the second. */
  private TargetSpec setTwoValues(Path directory) throws IOException {
    nights.setAlternatives(directory, "[2MB, 1MB]");
    TargetSpec otherTarget = nights.campaign.target();
    nights.setAlternatives(directory, "[1MB, 2MB]");
    farm.findingTarget = nights.campaign.target();
    return otherTarget;
  }

  private List<String> listRequiredPublications() {
    return farm.machine.readState(
        view ->
            PhasePolicy.streamRequiredJobs(view.state, view.state.getCampaign(nights.campaignId))
                .filter(job -> job.task() instanceof Task.Publish)
                .map(job -> ((Task.Publish) job.task()).findingId())
                .toList());
  }

  @Test
  void groupThatNeverFailedOnTheBaselinePreventsItsReplacement() {
    nights.startBuild("first", true);
    String bundleHash = farm.createHash();
    for (int night = 0; night < 3; night++) {
      nights.startNight(bundleHash);
      nights.reportAllRetests(Verdict.REPRODUCED);
      reduceWithoutBaseline(FarmDriver.createCause("key", "get"));
      farm.publishCase(nights.campaignId, "get", "key");

      assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(3);
    }
  }

  @Test
  void comparingTheMutedBuildWithAnOlderReleaseKeepsItsMuting() {
    muteFirstCase(false);
    setNamedBaseline();
    nights.startBuild("first", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    nights.reportAllComparisons(Verdict.ABSENT);

    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  private void reduceWithoutBaseline(Cause cause) {
    farm.runTask(
        new Task.Reduce(0, nights.campaignId, farm.addFinding(nights.campaignId, "scan"), false, 0),
        new Outcome.Reduced(farm.createSchedule(100), cause, true));
  }

  private String muteFirstCase(boolean hasBundle) {
    nights.startBuild("first", hasBundle);
    String caseId = farm.publishCase("c1", "get", "key");
    nights.editGroup("g1", new GroupEdit.Mute(true));
    return caseId;
  }

  private void setNamedBaseline() {
    Campaign base = nights.campaign;
    nights.campaign =
        new Campaign(
            base.name(),
            base.target(),
            base.isolation(),
            base.model(),
            base.search(),
            base.duration(),
            base.drainTimeout(),
            null,
            null,
            TargetSpec.forCommand(List.of("main", "{port}")),
            base.coreTime(),
            null);
  }
}
