package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.Task;
import isofarm.api.work.Verdict;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import isofarm.replication.BlobHash;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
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

    for (int night = 1; night <= NIGHT_COUNT; night++) {
      actual.runNight();
      expected.runNight();
      actual.farm.coordinator.archiveDueCampaigns();

      String archivedId = "c" + Math.max(1, night - ArchivePolicy.RECENT_CAMPAIGN_COUNT);
      for (String id : List.of("c" + night, archivedId)) {
        assertThat(actual.farm.getReport(id).groups())
            .containsExactlyElementsOf(expected.farm.getReport(id).groups());
        assertThat(actual.farm.getReport(id)).isEqualTo(expected.farm.getReport(id));
        assertThat(actual.farm.coordinator.listFindings(id))
            .isEqualTo(expected.farm.coordinator.listFindings(id));
      }
    }

    assertThat(actual.listCampaigns()).isEqualTo(expected.listCampaigns());
    for (CampaignSummary campaign : expected.listCampaigns()) {
      for (FindingSummary finding : expected.farm.coordinator.listFindings(campaign.id())) {
        assertThat(
                BlobHash.computeHash(actual.farm.coordinator.downloadFinding(finding.id())).hex())
            .isEqualTo(finding.historyHash());
      }
    }
    StateMachine follower = new StateMachine();
    actual.farm.coordinator.getLog().forEach(follower::applyCommand);
    assertThat(FarmDriver.writeSnapshot(follower))
        .isEqualTo(FarmDriver.writeSnapshot(actual.farm.machine));
  }

  @Test
  void findingsAndRetestsInMemoryDoNotGrowWithTheNights() {
    RandomNights nights = new RandomNights(new FarmDriver(directory), 1);
    List<Integer> recordCounts = new ArrayList<>();

    for (int night = 0; night < 120; night++) {
      nights.runNight();
      nights.farm.coordinator.archiveDueCampaigns();
      recordCounts.add(
          nights.farm.machine.readState(
              view ->
                  view.state.findings.size()
                      + view.state.campaigns.stream().mapToInt(each -> each.retests.size()).sum()));
    }

    assertThat(Collections.max(recordCounts.subList(80, 120)))
        .as("%s", recordCounts)
        .isLessThan(Collections.max(recordCounts.subList(0, 40)) * 3 / 2);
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
    private String bundleHash;

    RandomNights(FarmDriver farm, int seed) {
      this.farm = farm;
      nights = new NightDriver(farm);
      random = new Random(new SplittableRandom(seed).nextLong());
      hasBundles = seed % 3 > 0;
    }

    List<CampaignSummary> listCampaigns() {
      return farm.machine.readState(view -> view.getReports().listCampaigns());
    }

    void runNight() {
      for (int bug = 0; bug < BUG_COUNT; bug++) {
        if (random.nextInt(5) == 0) {
          if (!enabledBugs.remove(bug)) {
            enabledBugs.add(bug);
          }
          bundleHash = hasBundles ? farm.createHash() : null;
        }
      }
      nights.startNight(bundleHash);
      while (!nights.listRetests().isEmpty()) {
        nights.listRetests().forEach(this::runRetest);
      }
      for (int bug : enabledBugs) {
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
          addFinding(new Trigger(bug, random.nextInt(2)));
        }
      }
      for (GroupSummary group : nights.getReport().groups()) {
        if (random.nextInt(30) == 0 && !group.provisional()) {
          nights.editGroup(group.id(), new GroupEdit.Mute(!group.muted()));
        }
      }
      if (random.nextInt(10) == 0) {
        farm.cancelCampaign(nights.campaignId);
      }
      nights.finishNight();
    }

    private void runRetest(Task.Retest task) {
      Trigger trigger = triggers.get(task.findingId());
      if (random.nextInt(12) == 0) {
        nights.reportVerdict(task, Verdict.UNUSABLE, null);
      } else if (enabledBugs.contains(trigger.bug())) {
        nights.reportVerdict(
            task, Verdict.REPRODUCED, task.uploadsReproduction() ? addFinding(trigger) : null);
      } else {
        nights.reportVerdict(task, Verdict.ABSENT, null);
      }
    }

    /** Adds a finding, and leaves it unclassified, reduced or published. */
    private String addFinding(Trigger trigger) {
      farm.anomaly = "anomaly" + trigger.bug() % 2;
      String id = farm.addFinding(nights.campaignId, "key" + trigger.bug());
      triggers.put(id, trigger);
      Cause cause = FarmDriver.createCause("bug" + trigger.bug(), "variant" + trigger.variant());
      int stageCount = random.nextInt(3);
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
