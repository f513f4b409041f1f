package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Submission;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.FailureKind;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Outcome;
import isofarm.verdict.FailOn;
import isofarm.verdict.MatchOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How experiments between cases merge groups. */
class GroupMergeTest {
  private final BuildDriver builds = new BuildDriver();
  private final NightDriver nights = builds.nights;
  private final FarmDriver farm = nights.farm;

  @Test
  void formsOfOneBugShareAGroupAndALaterNightRepeatsNoExperiment() {
    builds.startBuild("A", "B");
    publishRace("A", "commit");
    publishRace("B", "begin");
    publishRace("A", "flush");
    publishRace("B", "scan");
    publishRace("A", "rotate");
    builds.runMatches();
    assertThat(listGroups()).containsExactly("g1 new 3", "g2 new 2");

    builds.startBuild("A", "B");
    publishRace("A", "rotate");
    assertThat(builds.runMatches()).isZero();
    assertThat(listGroups()).containsExactly("g1 still-failing 1", "g2 still-failing 0");
  }

  @Test
  void caseThatMatchesTwoBugsDoesNotConnectThem() {
    builds.startBuild("A", "B", "both");
    publishRace("both", "accept");
    publishRace("A", "commit");
    publishRace("B", "begin");
    publishRace("B", "scan");
    builds.runMatches(
        (first, second) ->
            first.equals(second) || List.of(first, second).contains("both")
                ? MatchOutcome.SAME_BUG
                : MatchOutcome.DIFFERENT);

    assertThat(listGroups()).containsExactly("g1 new 2", "g3 new 2");
  }

  @Test
  void experimentsGrowLinearlyWithTheCauses() {
    String[] bugs = IntStream.range(0, 60).mapToObj(index -> "bug" + index).toArray(String[]::new);
    builds.startBuild(bugs);
    for (String bug : bugs) {
      publishRace(bug, bug);
    }

    assertThat(builds.runMatches()).isLessThanOrEqualTo(12 * bugs.length);
    assertThat(listGroups()).hasSize(bugs.length);
  }

  @Test
  void introducedBugStaysApartFromAnOldOneThatItMatches() {
    builds.startBuild("old");
    publishRace("old", "commit");
    nights.acceptBuild();
    builds.startBuild("old", "added");
    builds.addUncomparedCase("added", formatKey("begin"));
    reportMatch(nights.listTasks(Task.Match.class).get(0));
    farm.advanceSeconds(3);
    builds.runMatches((first, second) -> MatchOutcome.SAME_BUG);

    assertThat(listGroups()).containsExactly("g2 new 1", "g1 still-failing 0");
    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isOne();
  }

  @Test
  void newFormJoinsAReportedGroupOnceItIsReportedToo() {
    builds.startBuild("A");
    publishRace("A", "commit");
    builds.startBuild("A");
    publishRace("A", "flush");
    assertThat(builds.runMatches()).isOne();
    assertThat(listGroups()).containsExactly("g2 new 1", "g1 still-failing 0");

    builds.startBuild("A");
    assertThat(builds.runMatches()).isZero();
    assertThat(listGroups()).containsExactly("g1 still-failing 0");
  }

  @Test
  void groupThatIsMutedDuringTheExperimentTakesNoUnmutedOne() {
    builds.startBuild("A");
    publishRace("A", "commit");
    publishRace("A", "flush");
    Task.Match task = nights.listTasks(Task.Match.class).get(0);
    nights.editGroup("g1", new GroupEdit.Mute(true));
    reportMatch(task);
    builds.runMatches();

    assertThat(nights.getReport().groups())
        .extracting(GroupSummary::muted)
        .containsExactly(true, false);
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void splitUndoesAMergeForGood() {
    builds.startBuild("A");
    publishRace("A", "commit");
    String caseId = publishRace("A", "flush");
    builds.runMatches();
    nights.editGroup("g1", new GroupEdit.Split(List.of(caseId)));
    builds.runMatches();
    assertThat(listGroups()).containsExactly("g1 new 1", "g3 new 1");

    builds.startBuild("A");
    publishRace("A", "flush");
    builds.runMatches();
    assertThat(listGroups()).containsExactly("g1 still-failing 0", "g3 still-failing 1");
  }

  @Test
  void mergedGroupHasTheTitleOfItsCommonestCauseWithALocation() {
    builds.startBuild("A");
    builds.publishCase("A", "intermediate-state+fault:hold-write");
    publishRace("A", "accept");
    publishRace("A", "commit");
    builds.addReducedFinding("A", formatKey("commit"));
    builds.runMatches();

    assertThat(nights.getReport().groups())
        .extracting(GroupSummary::title)
        .containsExactly("title of " + formatKey("commit"));
  }

  @Test
  void titleOfAMergedGroupOmitsALocationThatAnotherCaseDoesNotNeed() {
    builds.startBuild("A");
    builds.publishCase("A", "crash+fault:kill+preemption:read");
    builds.publishCase("A", "crash+fault:power-loss");
    builds.runMatches();

    assertThat(nights.getReport().groups())
        .extracting(GroupSummary::title)
        .containsExactly("title of crash+fault:power-loss");
  }

  @Test
  void webhookIsToldOfNoGroupThatIsAboutToBeMerged() {
    nights.webhook = Submission.WEBHOOK_VARIABLE;
    builds.startBuild("A", "B");
    publishRace("A", "commit");
    publishRace("A", "flush");
    publishRace("B", "begin");
    builds.runMatches();

    assertThat(farm.machine.readState(StateView::listNotifications)).containsOnlyKeys("g1", "g3");
  }

  @Test
  void drainWaitsBrieflyForAnExperimentThatNeverEnds() {
    startDrainWithOneExperiment();
    assertThat(farm.leaseTask("worker")).isInstanceOf(Task.Match.class);
    farm.advanceSeconds(3, "worker");
    assertThat(farm.getSummary(nights.campaignId).state()).isEqualTo(CampaignState.DRAINING);

    farm.advanceSeconds(10, "worker");
    assertThat(farm.getSummary(nights.campaignId).state()).isEqualTo(CampaignState.FINISHED);
    assertThat(nights.getReport().summary().unfinishedTaskCount()).isZero();
    assertThat(listGroups()).hasSize(2);
  }

  @Test
  void experimentThatFailsOnEveryAttemptLeavesTwoGroups() {
    startDrainWithOneExperiment();
    for (int count = 0; count < Backlog.MAX_FAILURE_COUNT; count++) {
      farm.reportResult(
          "worker", farm.leaseTask("worker"), new TaskResult.Failed(FailureKind.ERROR, "cause"));
    }
    farm.advanceSeconds(3, "worker");

    assertThat(farm.getSummary(nights.campaignId).state()).isEqualTo(CampaignState.FINISHED);
    assertThat(listGroups()).hasSize(2);
  }

  /** The experiment is wrong for most pairs, so that groups hold several bugs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 98, 164, 256, 363, 438})
  void mergesChangeNoExitCode(int seed) {
    assertThat(runRandomNights(seed, task -> true))
        .isEqualTo(runRandomNights(seed, task -> !task.definitionId().equals(task.campaignId())));
  }

  private static List<Integer> runRandomNights(int seed, Predicate<Task.Match> filter) {
    Random random = new Random(seed);
    BuildDriver driver = new BuildDriver();
    List<Integer> exitCodes = new ArrayList<>();
    for (int night = 0; night < 6; night++) {
      String[] bugs =
          Stream.of("A", "B", "C").filter(unused -> random.nextInt(4) > 0).toArray(String[]::new);
      driver.startBuild(bugs);
      for (String bug : bugs) {
        for (int count = random.nextInt(3); count > 0; count--) {
          driver.publishCase(
              bug, formatKey((random.nextInt(4) == 0 ? "" : bug) + random.nextInt(3)));
        }
      }
      driver.runMatches((first, second) -> MatchOutcome.SAME_BUG, filter);
      Stream.of(FailOn.values())
          .forEach(each -> exitCodes.add(driver.nights.computeExitCode(each)));
      switch (random.nextInt(3)) {
        case 0 -> driver.nights.acceptBuild();
        case 1 ->
            driver.nights.getReport().groups().stream()
                .filter(group -> group.verdict() == Verdict.REPRODUCED)
                .forEach(group -> driver.nights.editGroup(group.id(), new GroupEdit.Mute(true)));
        default -> {}
      }
    }
    return exitCodes;
  }

  private void startDrainWithOneExperiment() {
    builds.startBuild("A");
    farm.labelFinding(nights.campaignId, publishRace("A", "commit"));
    farm.labelFinding(nights.campaignId, publishRace("A", "flush"));
    nights.recordSeed(0, Map.of());
    nights.startDrain();
  }

  private void reportMatch(Task.Match task) {
    farm.runTask(task, new Outcome.Plain(new TaskResult.Matched(MatchOutcome.SAME_BUG, "")));
  }

  private String publishRace(String bug, String location) {
    return builds.publishCase(bug, formatKey(location));
  }

  private static String formatKey(String location) {
    return "intermediate-state+preemption:" + location;
  }

  /** Returns each group's id, its status, and the number of this campaign's cases in it. */
  private List<String> listGroups() {
    return nights.getReport().groups().stream()
        .map(group -> group.id() + " " + group.status() + " " + group.caseIds().size())
        .toList();
  }
}
