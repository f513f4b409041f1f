package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Identifier;
import isofarm.api.report.BuildSummary;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.Task;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import isofarm.replication.BlobHash;
import isofarm.report.ci.ReportVerdict;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the same random nights on a farm that archives and on one that does not. */
class ArchiveSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("isofarm.archiveSeeds", 8);
  private static final int NIGHT_COUNT = 20;
  private static final int BUG_COUNT = 3;

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void archivingChangesNoReport(int seed) throws IOException {
    RandomNights actual = new RandomNights(new FarmDriver(directory), seed);
    RandomNights expected = new RandomNights(new FarmDriver(), seed);
    List<FindingSummary> findings = new ArrayList<>();

    for (int night = 1; night <= NIGHT_COUNT; night++) {
      actual.runNight();
      expected.runNight();
      List<String> ids =
          List.of("c" + night, "c" + Math.max(1, night - ArchivePolicy.RECENT_CAMPAIGN_COUNT));
      CampaignReport oldReport = actual.farm.getReport(ids.get(1));
      List<FindingSummary> oldFindings = actual.farm.coordinator.listFindings(ids.get(1));
      findings.addAll(oldFindings);
      actual.farm.coordinator.archiveDueCampaigns();

      assertThat(actual.farm.getReport(ids.get(1))).isEqualTo(oldReport);
      assertThat(actual.farm.coordinator.listFindings(ids.get(1))).isEqualTo(oldFindings);
      // The two farms retest different samples of each group, with the same results.
      for (String id : ids) {
        assertThat(actual.describeVerdict(id)).isEqualTo(expected.describeVerdict(id));
        actual.checkRegressionRanges(id);
        expected.checkRegressionRanges(id);
      }
    }

    for (FindingSummary finding : findings) {
      assertThat(BlobHash.computeHash(actual.farm.coordinator.downloadFinding(finding.id())).hex())
          .isEqualTo(finding.historyHash());
    }
    StateMachine follower = new StateMachine();
    actual.farm.coordinator.getLog().forEach(follower::applyCommand);
    assertThat(FarmDriver.writeSnapshot(follower))
        .isEqualTo(FarmDriver.writeSnapshot(actual.farm.machine));
  }

  /** Every period has the same bugs and edits, so that only a leak can raise its peak. */
  @Test
  void findingsAndRetestsInMemoryDoNotGrowWithTheNights() {
    RandomNights nights = new RandomNights(new FarmDriver(directory), 1);
    List<Integer> peaks = new ArrayList<>();

    for (int period = 0; period < 6; period++) {
      nights.restartSequence(1);
      int peak = 0;
      for (int night = 0; night < 40; night++) {
        nights.runNight();
        nights.farm.coordinator.archiveDueCampaigns();
        peak = Math.max(peak, nights.countRecords());
      }
      peaks.add(peak);
    }

    // The bounded samples of the groups fill during the first periods.
    assertThat(peaks.get(5)).as("%s", peaks).isLessThanOrEqualTo(peaks.get(4));
  }

  private record Trigger(int bug, int variant) {}

  /** Bugs come and go. Nights are cancelled, repeat a build, or leave work unfinished. */
  private static final class RandomNights {
    final FarmDriver farm;
    private final NightDriver nights;
    private final Random random;
    private final boolean hasBundles;
    private final Map<String, Trigger> triggers = new HashMap<>();
    private final Set<Integer> enabledBugs = new TreeSet<>();
    private final Map<String, Set<Integer>> bugsByCampaignId = new HashMap<>();
    private String bundleHash;
    private int night;

    RandomNights(FarmDriver farm, int seed) {
      this.farm = farm;
      nights = new NightDriver(farm);
      random = new Random(new SplittableRandom(seed).nextLong());
      hasBundles = seed % 3 > 0;
    }

    List<Object> describeVerdict(String campaignId) {
      CampaignReport report = farm.getReport(campaignId);
      List<Object> results = new ArrayList<>();
      for (FailOn failOn : FailOn.values()) {
        results.add(ReportVerdict.judgeReport(report, List.of(failOn)).getExitCode());
      }
      report.groups().stream()
          .filter(group -> !group.provisional())
          .map(
              group ->
                  Arrays.asList(
                          group.title(),
                          group.status(),
                          group.introduced(),
                          group.muted(),
                          group.anomaly(),
                          group.note(),
                          group.firstCampaignId(),
                          group.verdict(),
                          group.fixedEarlier(),
                          group.decisions().stream()
                              .map(each -> List.of(each.failOn(), each.status()))
                              .toList())
                      .toString())
          .sorted()
          .forEach(results::add);
      return results;
    }

    /** A pruned farm can know a wider range, but every build that it names must be right. */
    void checkRegressionRanges(String campaignId) {
      for (GroupSummary group : farm.getReport(campaignId).groups()) {
        if (!group.provisional()) {
          int bug = Integer.parseInt(group.title().substring("title of bug".length()));
          assertThat(bugsByCampaignId.get(group.firstBadBuild().campaignId())).contains(bug);
          for (BuildSummary build : Arrays.asList(group.lastGoodBuild(), group.fixedBuild())) {
            if (build != null) {
              assertThat(bugsByCampaignId.get(build.campaignId())).doesNotContain(bug);
            }
          }
        }
      }
    }

    int countRecords() {
      return farm.machine.readState(
          view ->
              view.state.findings.size()
                  + view.state.campaigns.stream().mapToInt(each -> each.replays.size()).sum());
    }

    void restartSequence(int seed) {
      random.setSeed(new SplittableRandom(seed).nextLong());
      enabledBugs.clear();
      night = 0;
    }

    void runNight() {
      night++;
      for (int bug = 0; bug < BUG_COUNT; bug++) {
        if (night == 1 || random.nextInt(5) == 0) {
          if (!enabledBugs.remove(bug)) {
            enabledBugs.add(bug);
          }
          bundleHash = hasBundles ? farm.createHash() : null;
        }
      }
      nights.startNight(bundleHash);
      bugsByCampaignId.put(nights.campaignId, Set.copyOf(enabledBugs));
      int unusableBug = random.nextInt(12 * BUG_COUNT);
      int stageCount = random.nextInt(3);
      while (!nights.listRetests().isEmpty()) {
        nights.listRetests().forEach(task -> runRetest(task, unusableBug, stageCount));
      }
      for (int bug : enabledBugs) {
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
          addFinding(new Trigger(bug, random.nextInt(2)), random.nextInt(3));
        }
      }
      nights.recordSeed(0, Map.of());
      nights.startDrain();
      runComparisons();
      String editedTitle = "title of bug" + random.nextInt(10 * BUG_COUNT);
      for (GroupSummary group : nights.getReport().groups()) {
        if (hasBundles && group.title().equals(editedTitle) && group.status().isFailing()) {
          nights.editGroup(group.id(), new GroupEdit.Mute(!group.muted()));
        }
      }
      // A comparison that an edit calls for would otherwise reopen the campaign for many nights.
      runComparisons();
      if (random.nextInt(10) == 0) {
        farm.apply(new Command.Cancel(nights.campaignId, true), Identifier.class);
      }
      nights.finishNight();
      farm.advanceSeconds(1);
    }

    private void runComparisons() {
      nights.reportAllComparisons(
          task ->
              bugsByCampaignId
                      .get(task.definitionId())
                      .contains(triggers.get(task.findingId()).bug())
                  ? Verdict.REPRODUCED
                  : Verdict.ABSENT);
    }

    private void runRetest(Task.Retest task, int unusableBug, int stageCount) {
      Trigger trigger = triggers.get(task.findingId());
      if (trigger.bug() == unusableBug) {
        nights.reportVerdict(task, Verdict.UNUSABLE, null);
      } else if (enabledBugs.contains(trigger.bug())) {
        nights.reportVerdict(
            task,
            Verdict.REPRODUCED,
            task.uploadsReproduction() ? addFinding(trigger, stageCount) : null);
      } else {
        nights.reportVerdict(task, Verdict.ABSENT, null);
      }
    }

    /** Adds a finding, and leaves it unclassified, reduced or published. */
    private String addFinding(Trigger trigger, int stageCount) {
      farm.anomaly = "anomaly" + trigger.bug() % 2;
      String id = farm.addFinding(nights.campaignId, "key" + trigger.bug());
      triggers.put(id, trigger);
      Cause cause = FarmDriver.createCause("bug" + trigger.bug(), "variant" + trigger.variant());
      if (stageCount >= 1) {
        nights.reduceFinding(id, cause);
      }
      if (stageCount == 2) {
        nights.publishFinding(id, farm.createCase(4, Label.CONFIRMED, cause));
      }
      return id;
    }
  }
}
