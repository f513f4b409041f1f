package isofarm.coordinator.state;

import static isofarm.api.work.Verdict.ABSENT;
import static isofarm.api.work.Verdict.REPRODUCED;
import static isofarm.api.work.Verdict.UNDECIDABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.history.finding.Label;
import isofarm.verdict.FailOn;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Sequences of nights in which the verdict once depended on a baseline that moved, or on a group.
 */
class NightlyGateTest {
  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;

  @Test
  void retryOfARejectedBuildFailsAgain() {
    nights.startNight(farm.createHash());
    String rejectedHash = farm.createHash();
    nights.startNight(rejectedHash);
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(ABSENT);
    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isOne();

    nights.startNight(rejectedHash);
    nights.reportAllRetests(REPRODUCED);

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isOne();
    assertThat(nights.getFirstGroup().retests()).hasSize(1);
  }

  @Test
  void regressionThatItsFirstNightMissedFailsWhenItIsFound() {
    nights.startNight(farm.createHash());
    String buggyHash = farm.createHash();
    nights.startNight(buggyHash);
    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isZero();

    nights.startNight(buggyHash);
    farm.publishCase("c3", "x", "key");
    nights.reportAllComparisons(ABSENT);

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isOne();
    assertThat(nights.getFirstGroup().lastGoodBuild().campaignId()).isEqualTo("c1");
  }

  @Test
  void unreducedFindingIsNotFiledUnderTheGroupOfItsFingerprint() {
    nights.startNight(farm.createHash());
    farm.publishCase("c1", "stale-read", "stale-read+scan");
    nights.startNight(farm.createHash());
    nights.reportAllRetests(REPRODUCED);

    String id = farm.addFinding("c2", "stale-read");

    assertThat(nights.getReport().groups())
        .filteredOn(group -> group.pendingIds().contains(id))
        .singleElement()
        .matches(group -> group.provisional() && group.introduced() == null);
  }

  @Test
  void flakyCaseOfTheBaselineThatNoBuildReproducesDoesNotBlockIntroduced() {
    nights.startNight(farm.createHash());
    nights.startNight(farm.createHash());
    String id = farm.addReducedFinding("c2", "x", "key");
    nights.publishFinding(id, farm.createCase(4, Label.FLAKY, FarmDriver.createCause("key", "x")));
    nights.reportAllComparisons(REPRODUCED);
    nights.startNight(farm.createHash());

    nights.reportResult(
        nights.listRetests().get(0),
        new TaskResult.Retested(ABSENT, "", NightDriver.NO_HIT, NightDriver.NO_HIT, null));

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isZero();
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(3);
  }

  @Test
  void inheritedNoteSurvivesAMergeAndCanBeDeleted() {
    nights.startNight(farm.createHash());
    String id = farm.addFinding("c1", "x");
    nights.editGroup(nights.getFirstGroup().id(), new GroupEdit.Annotate("ticket 42"));
    nights.reduceFinding(id, FarmDriver.createCause("key", "x"));
    farm.publishCase("c1", "y", "other key");
    farm.advanceSeconds(2);
    assertThat(nights.getReport().groups())
        .extracting(GroupSummary::note)
        .containsExactly("ticket 42", "");

    nights.editGroup("g1", new GroupEdit.Merge("g2"));
    farm.advanceSeconds(2);
    assertThat(nights.getReport().groups())
        .extracting(GroupSummary::note)
        .containsExactly("ticket 42");

    nights.editGroup("g2", new GroupEdit.Annotate(""));
    farm.advanceSeconds(2);
    assertThat(nights.getFirstGroup().note()).isEmpty();
  }

  @Test
  void findingThatNeverReplaysDoesNotLapseOnItsOwnBuild() {
    String hash = farm.createHash();
    nights.startBuild("reply 0", false);
    nights.startNight(hash);
    farm.addFinding("c2", "x");

    for (int night = 1; night <= 5; night++) {
      nights.finishNight();
      nights.build = "reply " + night;
      nights.startNight(hash);
      nights.reportAllRetests(UNDECIDABLE);

      assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
    }
  }

  @Test
  void acceptanceEndsTheFailureUntilAnotherBugIsAdded() {
    nights.startNight(farm.createHash());
    farm.publishCase("c1", "x", "key");
    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(3);

    nights.acceptBuild();
    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isZero();
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();

    nights.startNight(farm.createHash());
    nights.reportAllRetests(REPRODUCED);
    farm.publishCase("c2", "y", "other key");
    nights.reportAllComparisons(ABSENT);
    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isOne();
  }

  @Test
  void buildThatIsNotStoredCanBeNeitherMutedNorAccepted() {
    nights.startNight(null);
    farm.publishCase("c1", "x", "key");

    assertThatThrownBy(() -> nights.editGroup("g1", new GroupEdit.Mute(true)))
        .hasMessageContaining("target.bundle");
    assertThatThrownBy(nights::acceptBuild).hasMessageContaining("target.bundle");
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void waivedBuildsOutlastTheRetentionPeriodUntilTheirWaiversEnd() {
    nights.startNight(farm.createHash());
    nights.startNight(farm.createHash());
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(ABSENT);
    nights.editGroup("g1", new GroupEdit.Mute(true));
    for (Verdict verdict : List.of(REPRODUCED, REPRODUCED)) {
      nights.startNight(farm.createHash());
      nights.reportAllRetests(verdict);
    }
    assertThat(listStoredBuildsAfter(Duration.ofDays(8))).containsExactly("c1", "c2", "c4");

    for (Verdict verdict : List.of(ABSENT, ABSENT)) {
      nights.startNight(farm.createHash());
      nights.reportAllRetests(verdict);
    }
    nights.acceptBuild();
    assertThat(listStoredBuildsAfter(Duration.ofDays(100))).containsExactly("c6");
  }

  private List<String> listStoredBuildsAfter(Duration duration) {
    nights.finishNight();
    farm.coordinator.advanceTime(duration);
    farm.advanceSeconds(3);
    return farm.machine.readState(
        view ->
            view.state.campaigns.stream()
                .filter(view.state::hasStoredBuild)
                .map(CampaignRecord::getId)
                .toList());
  }
}
