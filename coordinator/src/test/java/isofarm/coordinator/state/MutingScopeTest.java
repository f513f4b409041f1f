package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.Task;
import isofarm.api.work.Verdict;
import isofarm.config.CampaignFile;
import isofarm.config.TargetSpec;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Mutings and reports cover only what the user saw. The scenarios of the module verdict test the
 * rules; these tests cover how the coordinator feeds them from groups, edits and jobs.
 */
class MutingScopeTest {
  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;

  /** If the retest on the fix decided nothing, a later night repeats it on that build. */
  @ParameterizedTest
  @EnumSource(names = {"ABSENT", "UNUSABLE"})
  void mutingEndsWhenTheBugReturnsUntilItIsRenewed(Verdict verdictOnFix) {
    muteFirstCase();
    startChangedBuild(verdictOnFix);
    for (int night = 0; night < 5; night++) {
      startChangedBuild(Verdict.REPRODUCED);
      nights.reportAllComparisons(
          task -> task.definitionId().equals("c2") ? Verdict.ABSENT : Verdict.REPRODUCED);
      assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
    }
    nights.editGroup("g1", new GroupEdit.Mute(true));
    startChangedBuild(Verdict.REPRODUCED);
    assertThat(compareAndJudge(Verdict.REPRODUCED, FailOn.ANY)).isZero();
  }

  /** A bug that the baseline never had is the branch's own, and stays muted. */
  @ParameterizedTest
  @CsvSource({"REPRODUCED,1", "ABSENT,0"})
  void mutingEndsWhenANamedBaselineHasFixedTheBug(Verdict firstVerdict, int expected) {
    setNamedBaseline("old-main");
    muteFirstCase();
    nights.reportAllComparisons(firstVerdict);
    setNamedBaseline("fixed-main");
    startChangedBuild(Verdict.REPRODUCED);
    assertThat(compareAndJudge(Verdict.ABSENT, FailOn.INTRODUCED)).isEqualTo(expected);

    nights.editGroup("g1", new GroupEdit.Mute(true));
    startChangedBuild(Verdict.REPRODUCED);
    assertThat(compareAndJudge(Verdict.ABSENT, FailOn.INTRODUCED)).isZero();
  }

  @Test
  void branchIsNotTheFirstBadBuildOfABugThatItsBaselineHas() {
    setNamedBaseline("main");
    nights.startBuild("branch", true);
    farm.publishCase(nights.campaignId, "get", "key");

    nights.reportAllComparisons(Verdict.REPRODUCED);

    assertThat(nights.getFirstGroup().firstBadBuild())
        .as("introduced=%s", nights.getFirstGroup().introduced())
        .matches(build -> build == null || !build.name().equals("branch"));
  }

  private void setNamedBaseline(String program) {
    nights.campaign =
        nights.campaign.withBaseline(TargetSpec.forCommand(List.of(program, "{port}")));
  }

  @Test
  void mutingEndsAlthoughTheFixedCaseWasDeleted() {
    String caseId = muteFirstCase();
    startChangedBuild(Verdict.ABSENT);
    farm.deleteFinding(caseId);
    nights.startBuild("returned", true);
    farm.publishCase("c3", "get", "key");
    nights.reportAllComparisons(
        task -> task.definitionId().equals("c1") ? Verdict.REPRODUCED : Verdict.ABSENT);
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void deletionOfTheMutedCaseKeepsLaterCasesMuted() {
    String caseId = muteFirstCase();
    startChangedBuild(Verdict.REPRODUCED);
    farm.publishCase("c2", "get", "key");
    farm.deleteFinding(caseId);
    assertThat(compareAndJudge(Verdict.REPRODUCED, FailOn.ANY)).isZero();
  }

  @Test
  void deletionOfTheRetestedCaseKeepsTheFix() {
    nights.startBuild("first", true);
    String caseId = farm.publishCase("c1", "x", "key");
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(Verdict.REPRODUCED);
    startChangedBuild(Verdict.ABSENT);
    nights.finishNight();
    farm.deleteFinding(caseId);
    assertThat(nights.listStatuses()).containsExactly("g1 fixed");

    startChangedBuild(Verdict.REPRODUCED);
    nights.reportAllComparisons(Verdict.REPRODUCED);
    assertThat(nights.listStatuses()).containsExactly("g1 regressed");
  }

  @Test
  void deletionOfTheOnlyCaseKeepsTheFix() {
    nights.startBuild("first", true);
    String caseId = farm.publishCase("c1", "x", "key");
    startChangedBuild(Verdict.ABSENT);
    farm.deleteFinding(caseId);
    nights.startBuild("returned", true);
    farm.publishCase("c3", "x", "key");
    nights.reportAllComparisons(
        task -> task.definitionId().equals("c1") ? Verdict.REPRODUCED : Verdict.ABSENT);
    assertThat(nights.listStatuses()).containsExactly("g1 regressed");
  }

  /** A lapse ends a muting only after far more fuzzing than the report needs. */
  @ParameterizedTest
  @CsvSource({"true,34,1", "true,4,0", "false,34,0"})
  void mutingEndsAtAReturnAfterALapseUnlessTheBuildIsUnchanged(
      boolean isChanged, int seedCount, int expected) {
    String mutedHash = farm.createHash();
    nights.startNight(mutedHash);
    farm.publishCase("c1", "get", "key");
    for (int index = 1; index <= 20; index++) {
      nights.recordSeed(index, Map.of("get", 1));
    }
    nights.editGroup("g1", new GroupEdit.Mute(true));
    nights.startNight(isChanged ? farm.createHash() : mutedHash);
    nights.reportAllRetests(Verdict.UNDECIDABLE);
    for (int index = 1; index <= seedCount; index++) {
      nights.recordSeed(index, Map.of());
    }
    assertThat(nights.listStatuses()).containsExactly(isChanged ? "g1 lapsed" : "g1 still-failing");

    startChangedBuild(Verdict.REPRODUCED);
    assertThat(compareAndJudge(Verdict.REPRODUCED, FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void comparingTheMutedBuildWithAnOlderReleaseKeepsItsMuting() {
    String bundleHash = farm.createHash();
    nights.startNight(bundleHash);
    farm.publishCase("c1", "get", "key");
    nights.editGroup("g1", new GroupEdit.Mute(true));
    setNamedBaseline("older-release");
    nights.startNight(bundleHash);
    nights.reportAllRetests(Verdict.REPRODUCED);
    assertThat(compareAndJudge(Verdict.ABSENT, FailOn.ANY)).isZero();
  }

  @Test
  void changedAlternativeIsAChangedBuild(@TempDir Path directory) throws IOException {
    String bundleHash = farm.createHash();
    nights.setAlternatives(directory, "[1MB, 2MB]");
    nights.startNight(bundleHash);
    farm.publishCase("c1", "get", "key");
    nights.editGroup("g1", new GroupEdit.Mute(true));
    nights.setAlternatives(directory, "[1MB, 3MB]");
    nights.startNight(bundleHash);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "scan", "key");
    assertThat(compareAndJudge(Verdict.ABSENT, FailOn.ANY)).isOne();
  }

  @Test
  void variantOfACancelledCampaignIsStillNew() {
    nights.startBuild("first", true);
    farm.publishCase("c1", "get", "key");
    String bundleHash = farm.createHash();
    nights.startNight(bundleHash);
    farm.publishCase("c2", "scan", "key");
    farm.cancelCampaign("c2");
    nights.startCampaign(bundleHash);
    nights.reportAllRetests(Verdict.REPRODUCED);
    assertThat(compareAndJudge(Verdict.ABSENT, FailOn.NEW)).isOne();
  }

  @Test
  void buildThatIsNotStoredCannotBeMuted() {
    nights.startBuild("first", false);
    farm.publishCase("c1", "get", "key");
    assertThatThrownBy(() -> nights.editGroup("g1", new GroupEdit.Mute(true)))
        .hasMessageContaining("bundle");
  }

  /** The finding is a case, a duplicate, a reduced finding or an unreduced one. */
  @ParameterizedTest
  @CsvSource({"REPRODUCED,0", "ABSENT,1", "UNUSABLE,3"})
  void findingOfAChangedBuildIsMutedOnlyIfTheMutedBuildHasIt(Verdict verdict, int expected) {
    List<Consumer<FarmDriver>> uploads =
        List.of(
            each -> each.publishCase("c2", "scan", "key"),
            each -> {
              each.publishCase("c2", "get", "key");
              each.addReducedFinding("c2", "get", "key");
            },
            each -> each.addReducedFinding("c2", "scan", "key"),
            each -> each.addFinding("c2", "get"));
    for (Consumer<FarmDriver> upload : uploads) {
      NightDriver driver = new NightDriver();
      driver.startBuild("first", true);
      driver.farm.publishCase("c1", "get", "key");
      driver.editGroup("g1", new GroupEdit.Mute(true));
      driver.startBuild("second", true);
      driver.reportAllRetests(Verdict.REPRODUCED);
      upload.accept(driver.farm);
      driver.startDrain();
      String lastId =
          driver.farm.machine.readState(view -> view.state.getCampaign("c2").findingIds).stream()
              .reduce("", (first, second) -> second);
      driver.reportAllComparisons(
          task -> task.findingId().equals(lastId) ? verdict : Verdict.REPRODUCED);
      assertThat(driver.computeExitCode(FailOn.ANY))
          .as("upload %d", uploads.indexOf(upload))
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"REPRODUCED,0", "ABSENT,1"})
  void variantThatItsFirstNightMissedIsComparedWithTheMutedBuild(Verdict verdict, int expected) {
    muteFirstCase();
    startChangedBuild(Verdict.REPRODUCED);
    startChangedBuild(Verdict.REPRODUCED);
    farm.publishCase("c3", "scan", "key");
    nights.reportAllComparisons(
        task -> task.definitionId().equals("c1") ? verdict : Verdict.REPRODUCED);
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void addedCaseWithAFurtherConditionIsNew() {
    nights.startBuild("first", true);
    farm.publishCase("c1", "read+gc", "key");
    startChangedBuild(Verdict.REPRODUCED);
    farm.publishCase("c2", "read+abort+gc", "key");
    assertThat(compareAndJudge(Verdict.ABSENT, FailOn.NEW)).isOne();
  }

  @Test
  void addedCaseIsNotPassedIfTheReportedBuildIsNotStored() {
    nights.startBuild("first", false);
    farm.publishCase("c1", "read+gc", "key");
    nights.startBuild("second", false);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "read+abort+gc", "key");
    assertThat(nights.computeExitCode(FailOn.NEW)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"REPRODUCED,0", "ABSENT,1"})
  void caseThatAnOlderFindingAlsoShowsIsNewIfTheOlderBuildLacksIt(Verdict verdict, int expected) {
    nights.startBuild("first", true);
    farm.addFinding("c1", "fingerprint");
    nights.startBuild("second", true);
    nights.reportVerdict(
        nights.listRetests().get(0), Verdict.REPRODUCED, farm.publishCase("c2", "x", "key"));
    assertThat(compareAndJudge(verdict, FailOn.NEW)).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(names = {"ABSENT", "UNUSABLE"})
  void editsOfProvisionalGroupDoNotPassToALaterBug(Verdict verdictOnFix) {
    nights.startBuild("first", true);
    farm.addFinding("c1", "first bug");
    String groupId = nights.getFirstGroup().id();
    nights.editGroup(groupId, new GroupEdit.Mute(true));
    nights.editGroup(groupId, new GroupEdit.Annotate("ticket 42"));
    startChangedBuild(verdictOnFix);
    String laterId = farm.addFinding("c2", "second bug");
    assertThat(compareAndJudge(Verdict.ABSENT, FailOn.ANY)).isOne();

    reproduceAsCase(laterId);
    assertThat(compareAndJudge(Verdict.ABSENT, FailOn.ANY)).isOne();
    assertThat(getGroup("g1").note()).isEmpty();
  }

  @Test
  void noteDoesNotExtendTheMutingOfAProvisionalGroup() {
    nights.startBuild("first", true);
    farm.addFinding("c1", "first bug");
    String groupId = nights.getFirstGroup().id();
    nights.editGroup(groupId, new GroupEdit.Mute(true));
    startChangedBuild(Verdict.ABSENT);
    String laterId = farm.addFinding("c2", "second bug");
    nights.editGroup(groupId, new GroupEdit.Annotate("ticket 42"));
    reproduceAsCase(laterId);
    assertThat(compareAndJudge(Verdict.REPRODUCED, FailOn.ANY)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"REPRODUCED,0", "ABSENT,1"})
  void mutedFindingPassesItsMutingToItsCaseAlthoughItIsDeleted(Verdict verdict, int expected) {
    nights.startBuild("first", true);
    String mutedId = farm.addFinding("c1", "fingerprint");
    nights.editGroup(nights.getFirstGroup().id(), new GroupEdit.Mute(true));
    nights.editGroup(nights.getFirstGroup().id(), new GroupEdit.Annotate("ticket 42"));
    reproduceAsCase(mutedId);
    assertThat(compareAndJudge(Verdict.REPRODUCED, FailOn.ANY)).isZero();
    farm.deleteFinding(mutedId);
    startChangedBuild(Verdict.REPRODUCED);
    farm.publishCase("c3", "scan", "key");
    assertThat(compareAndJudge(verdict, FailOn.ANY)).isEqualTo(expected);
    assertThat(getGroup("g1").note()).isEqualTo("ticket 42");
  }

  /** A finding that the muted build also fails may still get the muted cause. */
  @ParameterizedTest
  @CsvSource({"ABSENT,1", "REPRODUCED,3"})
  void mergeOfAProvisionalGroupMovesOnlyItsPresentFindings(Verdict verdict, int expected) {
    muteFirstCase();
    farm.addFinding("c1", "first bug");
    nights.editGroup(nights.getReport().groups().get(1).id(), new GroupEdit.Merge("g1"));
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
    startChangedBuild(Verdict.REPRODUCED);
    farm.addFinding("c2", "second bug");
    assertThat(compareAndJudge(verdict, FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void mutingDoesNotCoverAReturnThatTheRunningCampaignShowsLater() {
    muteFirstCase();
    startChangedBuild(Verdict.ABSENT);
    nights.startBuild("returned", true);
    nights.editGroup("g1", new GroupEdit.Mute(true));
    nights.reportAllRetests(Verdict.REPRODUCED);
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"CONFIRMED,20,1", "FLAKY,5,3"})
  void findingThatDoesNotReplayIsUndecidedOnlyBesideAnIntermittentBug(
      Label label, int hitCount, int expected) {
    nights.startBuild("first", true);
    Cause cause = FarmDriver.createCause("key", "get");
    CaseRef stored =
        new CaseRef(farm.createSchedule(4), label, new ReplayCounts(20, hitCount), true);
    nights.publishFinding(
        farm.addReducedFinding("c1", "get", "key"),
        new Outcome.Shrunk(stored, "signature", cause, null, null, null));
    nights.editGroup("g1", new GroupEdit.Mute(true));
    startChangedBuild(Verdict.REPRODUCED);
    farm.runTask(
        new Task.Reduce(0, "c2", farm.addFinding("c2", "get"), false, 0),
        new Outcome.Plain(FarmDriver.NOT_REPRODUCED));
    assertThat(compareAndJudge(Verdict.UNDECIDABLE, FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void remainderOfAnIntroducedBugIsNotMutedWithTheOlderGroupOfItsCause() {
    String mutedId = muteFirstCase();
    startChangedBuild(Verdict.REPRODUCED);
    farm.publishCase("c2", "get", "key");
    assertThat(compareAndJudge(Verdict.ABSENT, FailOn.ANY)).isOne();

    nights.startBuild("partly fixed", true);
    reportRetests(task -> task.findingId().equals(mutedId));
    String remainderId = farm.publishCase("c3", "get", "key");
    nights.reportAllComparisons(
        task -> task.definitionId().equals("c1") ? Verdict.ABSENT : Verdict.REPRODUCED);
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();

    nights.startBuild("later", true);
    reportRetests(task -> List.of(mutedId, remainderId).contains(task.findingId()));
    assertThat(compareAndJudge(Verdict.REPRODUCED, FailOn.ANY)).isOne();
  }

  /** Each value has a finding that fails on the muted build, but the last combination does not. */
  @Test
  void duplicateWithAnotherCombinationOfSettingsIsReplayedOnTheMutedBuild(@TempDir Path directory)
      throws IOException {
    List<TargetSpec> targets = new ArrayList<>();
    for (String settings :
        List.of("x: [a, b], y: [a, b]", "x: [b, a], y: [b, a]", "x: [a, b], y: [b, a]")) {
      String text =
          "{isolation: serializable, target: {command: [server, '{port}', '{setting:x}', '{setting:y}'], settings: {"
              + settings
              + "}}}";
      targets.add(
          CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text)).target());
    }
    farm.findingTarget = targets.get(0);
    nights.campaign = nights.campaign.withTarget(farm.findingTarget);
    muteFirstCase();
    startChangedBuild(Verdict.REPRODUCED);
    farm.findingTarget = targets.get(1);
    farm.publishCase("c2", "get", "key");
    nights.reportAllComparisons(Verdict.REPRODUCED);
    farm.findingTarget = targets.get(2);
    farm.addReducedFinding("c2", "get", "key");
    assertThat(compareAndJudge(Verdict.ABSENT, FailOn.ANY)).isOne();
  }

  @Test
  void addedPlaceholderKeepsTheMutingOfAnUnchangedBundle(@TempDir Path directory)
      throws IOException {
    String bundleHash = farm.createHash();
    nights.startNight(bundleHash);
    farm.publishCase("c1", "get", "key");
    nights.editGroup("g1", new GroupEdit.Mute(true));
    nights.setAlternatives(directory, "[1MB, 2MB]");
    farm.findingTarget = nights.campaign.target();
    nights.startNight(bundleHash);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "get", "key");
    assertThat(nights.listComparisons()).isNotEmpty();
    assertThat(compareAndJudge(Verdict.REPRODUCED, FailOn.ANY)).isZero();
  }

  @Test
  void baselineThatDoesNotStartGivesExitCode3UntilAnotherIsAccepted() {
    nights.startBuild("first", true);
    String bundleHash = farm.createHash();
    for (int night = 0; night < 3; night++) {
      nights.startNight(bundleHash);
      farm.publishCase(nights.campaignId, "get", "key");
      assertThat(compareAndJudge(Verdict.UNUSABLE, FailOn.INTRODUCED)).isEqualTo(3);
    }
    nights.acceptBuild();
    startChangedBuild(Verdict.REPRODUCED);
    assertThat(compareAndJudge(Verdict.REPRODUCED, FailOn.INTRODUCED)).isZero();
  }

  private String muteFirstCase() {
    nights.startBuild("first", true);
    String caseId = farm.publishCase("c1", "get", "key");
    nights.editGroup("g1", new GroupEdit.Mute(true));
    return caseId;
  }

  private void startChangedBuild(Verdict retestVerdict) {
    nights.startBuild("changed", true);
    nights.reportAllRetests(retestVerdict);
  }

  /**
   * Starts a night in which only this finding reproduces, and gives a case with the cause "key".
   */
  private void reproduceAsCase(String findingId) {
    nights.startBuild("changed", true);
    for (Task.Retest task : nights.listRetests()) {
      if (task.findingId().equals(findingId)) {
        nights.reportVerdict(
            task, Verdict.REPRODUCED, farm.publishCase(nights.campaignId, "get", "key"));
      }
    }
    nights.reportAllRetests(Verdict.ABSENT);
  }

  private void reportRetests(Predicate<Task.Retest> isReproduced) {
    for (Task.Retest task : nights.listRetests()) {
      nights.reportVerdict(
          task, isReproduced.test(task) ? Verdict.REPRODUCED : Verdict.ABSENT, null);
    }
  }

  private int compareAndJudge(Verdict comparisonVerdict, FailOn failOn) {
    nights.startDrain();
    nights.reportAllComparisons(comparisonVerdict);
    return nights.computeExitCode(failOn);
  }

  private GroupSummary getGroup(String id) {
    return nights.getReport().groups().stream()
        .filter(group -> group.id().equals(id))
        .findFirst()
        .orElseThrow();
  }
}
