package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.TargetSpec;
import isofarm.coordinator.command.ArchiveRef;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.verdict.FailOn;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No split, merge, deletion or overlap of campaigns makes a waiver cover more. */
class WaiverEditTest {
  private final BuildDriver builds = new BuildDriver();
  private final NightDriver nights = builds.nights;
  private final FarmDriver farm = builds.farm;

  /** The muting lists both cases, or only the one that is split off. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void splitOfAMutedGroupMutesOnlyTheRemainder(boolean listsBoth) {
    builds.startBuild("a", "b");
    String movedId = builds.publishCase("a", "key");
    if (!listsBoth) {
      muteGroup("g1");
    }
    builds.startBuild("a", "b");
    builds.publishCase("b", "key");
    if (listsBoth) {
      nights.finishNight();
      muteGroup("g1");
    }
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();

    String newId = nights.editGroup("g1", new GroupEdit.Split(List.of(movedId)));

    builds.startBuild("a", "b");
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
    assertThat(getGroup(newId).muted()).isFalse();
    assertThat(getGroup("g1").muted()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false,0", "true,1"})
  void mergeMutesOnlyWhileTheMutingOfTheDestinationLasts(boolean isFixed, int expected) {
    builds.startBuild("a");
    builds.publishCase("a", "first");
    muteGroup("g1");
    builds.startBuild(isFixed ? new String[] {} : new String[] {"a"});
    builds.startBuild(isFixed ? new String[] {"b"} : new String[] {"a", "b"});
    builds.publishCase("b", "second");
    nights.finishNight();

    nights.editGroup("g2", new GroupEdit.Merge("g1"));

    builds.repeatBuild();
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void mergeIntoAnUnmutedGroupWithdrawsTheMutingOfADeletedCase() {
    builds.startBuild("a", "b");
    String deletedId = builds.publishCase("a", "first");
    builds.publishCase("a", "first");
    builds.publishCase("b", "second");
    muteGroup("g1");
    farm.deleteFinding(deletedId);

    nights.editGroup("g1", new GroupEdit.Merge("g2"));

    builds.startBuild("a");
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
  }

  @Test
  void splitOfAllMergedCasesUndoesTheMerge() {
    builds.startBuild("old");
    builds.publishCase("old", "first");
    nights.acceptBuild();
    builds.startBuild("old", "added");
    String caseId = builds.publishCase("added", "second");
    builds.addReducedFinding("added", "second");
    nights.finishNight();
    nights.editGroup("g2", new GroupEdit.Merge("g1"));

    String newId = nights.editGroup("g1", new GroupEdit.Split(List.of(caseId)));

    assertThat(getGroup("g1").introduced()).isFalse();
    assertThat(getGroup(newId).introduced()).isTrue();
    builds.startBuild("old", "added");
    String laterId = builds.publishCase("added", "second");
    assertThat(getGroup(newId).caseIds()).containsExactly(laterId);
  }

  @Test
  void deletionOfItsFindingsDoesNotPassARejectedBuild() {
    builds.startBuild("a");
    String caseId = builds.publishCase("a", "key");
    nights.finishNight();

    farm.deleteFinding(caseId);

    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
    builds.repeatBuild();
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
    builds.startBuild();
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  /** With one sighting, nothing was dropped that triage could have compared. */
  @ParameterizedTest
  @CsvSource({"true,100,3", "true,1,0", "false,100,0"})
  void buildThatIsAcceptedDuringACampaignCoversNoUncomparedSighting(
      boolean isLate, int sightingCount, int expected) {
    nights.startCampaign(farm.createHash());
    if (isLate) {
      nights.startCampaign(farm.createHash());
    }
    farm.publishCase("c1", "a", "key");
    nights.campaignId = "c1";
    nights.finishNight();
    nights.acceptBuild();
    if (!isLate) {
      nights.startCampaign(farm.createHash());
    }
    nights.campaignId = "c2";
    farm.publishCase("c2", "a", "key");
    nights.recordSeed(1, Map.of("a", sightingCount));
    nights.reportAllRetests(Verdict.REPRODUCED);
    nights.reportAllComparisons(Verdict.REPRODUCED);

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true,1", "false,0"})
  void fixEndsTheWaiverOfANamedBaselineUnlessTheBuildsAreBranches(
      boolean followsBaseline, int expected) {
    farm.followsBaseline = followsBaseline;
    farm.baselineBundleHash = farm.createHash();
    farm.apply(new Command.AddBundle(farm.baselineBundleHash), Boolean.class);
    nights.campaign =
        nights.campaign.withBaseline(TargetSpec.forCommand(List.of("release", "{port}")));
    nights.startBuild("first", true);
    farm.publishCase("c1", "a", "key");
    nights.reportAllComparisons(Verdict.REPRODUCED);
    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isZero();
    nights.startBuild("fixed", true);
    nights.reportAllRetests(Verdict.ABSENT);
    nights.startBuild("returned", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    nights.reportAllComparisons(Verdict.REPRODUCED);

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"REPRODUCED,0", "UNUSABLE,3"})
  void comparisonThatOneWorkerCannotRunGoesToAnother(Verdict verdictOfOther, int expected) {
    nights.startBuild("first", true);
    nights.startBuild("second", true);
    farm.labelFinding("c2", farm.publishCase("c2", "a", "key"));
    nights.startDrain();
    farm.sendHeartbeat("full");
    farm.sendHeartbeat("other");
    farm.advanceSeconds(1);

    // The first worker asks for every task first.
    for (int round = 0; round < 10; round++) {
      for (int request = 0; request < 3; request++) {
        answerComparison("full", Verdict.UNUSABLE);
      }
      answerComparison("other", verdictOfOther);
    }

    assertThat(nights.listComparisons()).isEmpty();
    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(expected);
  }

  @Test
  void retestWhoseControlOneWorkerCannotOpenGoesToAnother() {
    nights.startBuild("first", true);
    farm.publishCase("c1", "a", "key");
    nights.startBuild("second", true);
    nights.startDrain();
    farm.sendHeartbeat("full");
    farm.sendHeartbeat("other");
    farm.advanceSeconds(1);
    ReplayCounts passed = new ReplayCounts(20, 0);

    for (int round = 0; round < 10; round++) {
      if (farm.leaseTask("full") instanceof Task.Retest task) {
        farm.reportResult(
            "full",
            task,
            new TaskResult.Retested(Verdict.UNDECIDABLE, "", passed, null, null, "no space"));
      }
      if (farm.leaseTask("other") instanceof Task.Retest task) {
        farm.reportResult(
            "other",
            task,
            new TaskResult.Retested(Verdict.ABSENT, "", passed, new ReplayCounts(1, 1), null));
      }
    }

    assertThat(getGroup("g1").status()).hasToString("fixed");
  }

  @ParameterizedTest
  @CsvSource({"true,0", "false,3"})
  void crashMayEndMostRunsOnlyIfItDidOnTheAcceptedBuild(boolean wasFrequent, int expected) {
    nights.crashes = wasFrequent;
    builds.startBuild("a");
    builds.publishCase("a", "key");
    nights.finishNight();
    nights.acceptBuild();
    builds.startBuild("a");
    nights.crashes = true;

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isEqualTo(expected);
  }

  @Test
  @ExpectedToFail(value = "waived-bug-below-floor", withExceptions = AssertionError.class)
  void scansMayBeEmptyIfTheyWereOnTheAcceptedBuild() {
    nights.hasEmptyScans = true;
    builds.startBuild("a");
    builds.publishCase("a", "key");
    nights.finishNight();
    nights.acceptBuild();
    builds.startBuild("a");

    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true,3", "false,0"})
  void sightingWithoutAFindingCountsOnARetryOfItsBuild(boolean repeatsBuild, int expected) {
    String bundleHash = farm.createHash();
    nights.startNight(bundleHash);
    nights.recordSeed(1, Map.of("a", 1));
    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(3);

    nights.startNight(repeatsBuild ? bundleHash : farm.createHash());

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  /** Archiving keeps the failing retests of only 14 builds. */
  @ParameterizedTest
  @CsvSource({"false,1", "true,0"})
  void archivedRejectionCountsOnARetryOfItsBuild(
      boolean isMuted, int expected, @TempDir Path directory) {
    NightDriver archiving = new NightDriver(new FarmDriver(directory));
    List<String> hashes = Stream.generate(archiving.farm::createHash).limit(30).toList();
    archiving.startNight(hashes.get(0));
    archiving.farm.publishCase("c1", "a", "key");
    for (String hash : hashes.subList(1, hashes.size())) {
      archiving.startNight(hash);
      archiving.reportAllRetests(Verdict.REPRODUCED);
      archiving.farm.coordinator.archiveDueCampaigns();
    }
    if (isMuted) {
      archiving.editGroup("g1", new GroupEdit.Mute(true));
    }

    // The retest misses the failure this time.
    archiving.startNight(hashes.get(5));
    archiving.reportAllRetests(Verdict.ABSENT);

    assertThat(archiving.computeExitCode(FailOn.ANY)).isEqualTo(expected);
    assertThat(archiving.getFirstGroup().status().isFailing()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"none,1", "deletion,1", "muting,0"})
  void rejectionInAnArchiveOfFormat5CountsOnARetryOfItsBuild(
      String edit, int expected, @TempDir Path directory) {
    NightDriver archiving = new NightDriver(new FarmDriver(directory));
    String rejectedHash = archiveNightsInFormat5(archiving);
    if (edit.equals("muting")) {
      archiving.editGroup("g1", new GroupEdit.Mute(true));
    } else if (edit.equals("deletion")) {
      archiving.farm.deleteFinding(
          archiving.farm.machine.readState(view -> view.state.getCampaign("c1").findingIds.get(0)));
    }

    archiving.startNight(rejectedHash);
    assertThat(archiving.getReport().summary().state()).isEqualTo(CampaignState.QUEUED);
    archiving.farm.coordinator.archiveDueCampaigns();
    archiving.farm.startCampaigns();
    archiving.reportAllRetests(Verdict.ABSENT);

    assertThat(archiving.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void campaignStartsAlthoughAnArchiveOfFormat5IsNeverRewritten(@TempDir Path directory) {
    NightDriver archiving = new NightDriver(new FarmDriver(directory));
    archiving.startNight(archiveNightsInFormat5(archiving));

    archiving.farm.advanceSeconds(61);
    archiving.farm.startCampaigns();

    assertThat(archiving.getReport().summary().state()).isNotEqualTo(CampaignState.QUEUED);
  }

  /** Returns the hash of a rejected build, whose failing retest has left memory. */
  private static String archiveNightsInFormat5(NightDriver archiving) {
    List<String> hashes = Stream.generate(archiving.farm::createHash).limit(30).toList();
    archiving.startNight(hashes.get(0));
    archiving.farm.publishCase("c1", "a", "key");
    for (String hash : hashes.subList(1, hashes.size())) {
      archiving.startNight(hash);
      archiving.reportAllRetests(Verdict.REPRODUCED);
      archiving.farm.coordinator.archiveDueCampaigns();
    }
    for (CampaignRecord each : archiving.farm.machine.readState(view -> view.state.campaigns)) {
      ArchiveRef archive = each.archive;
      if (archive != null) {
        each.archive =
            new ArchiveRef(archive.stateHash(), archive.packHashes(), archive.summary(), null);
      }
    }
    return hashes.get(5);
  }

  @Test
  void archivedRejectionOfAnUnreducedFindingFollowsItIntoAMutedGroup(@TempDir Path directory) {
    NightDriver archiving = new NightDriver(new FarmDriver(directory));
    List<String> hashes = Stream.generate(archiving.farm::createHash).limit(6).toList();
    archiving.startNight(hashes.get(0));
    archiving.farm.addFinding("c1", "key");
    for (String hash : hashes.subList(1, hashes.size())) {
      archiving.startNight(hash);
      archiving.reportAllRetests(Verdict.ABSENT);
      archiving.farm.coordinator.archiveDueCampaigns();
    }
    archiving.startNight(hashes.get(0));
    Task.Retest retest = archiving.listRetests().get(0);
    String successorId = archiving.farm.addFinding(archiving.campaignId, "retest");
    archiving.reportVerdict(retest, Verdict.REPRODUCED, successorId);
    Cause cause = FarmDriver.createCause("key", "a");
    archiving.reduceFinding(successorId, cause);
    archiving.publishFinding(successorId, archiving.farm.createCase(4, Label.CONFIRMED, cause));
    archiving.finishNight();
    assertThat(archiving.computeExitCode(FailOn.ANY)).isOne();

    archiving.editGroup("g1", new GroupEdit.Mute(true));

    assertThat(archiving.getReport().buildDecisions()).isEmpty();
    assertThat(archiving.computeExitCode(FailOn.ANY)).isZero();
  }

  @Test
  void deletionOfItsFindingsKeepsTheRejectionOfAnArchivedCampaign(@TempDir Path directory) {
    NightDriver archiving = new NightDriver(new FarmDriver(directory));
    archiving.startNight(archiving.farm.createHash());
    String caseId = archiving.farm.publishCase("c1", "a", "key");
    for (int night = 0; night < 5; night++) {
      archiving.startNight(archiving.farm.createHash());
      archiving.reportAllRetests(Verdict.REPRODUCED);
      archiving.farm.coordinator.archiveDueCampaigns();
    }

    archiving.farm.deleteFinding(caseId);
    archiving.farm.coordinator.archiveDueCampaigns();

    CampaignRecord campaign =
        archiving.farm.machine.readState(view -> view.state.getCampaign("c1"));
    assertThat(campaign.archiveOutdated).isFalse();
    assertThat(campaign.archive.rejectedGroupIds()).containsEntry(FailOn.ANY, List.of("g1"));
  }

  @ParameterizedTest
  @CsvSource({"other, 3", "lost, 0"})
  void lostSightingOfAnArchivedCampaignNeedsAFindingOfItsFingerprint(
      String foundKey, int expected, @TempDir Path directory) {
    NightDriver archiving = new NightDriver(new FarmDriver(directory));
    String hash = archiving.farm.createHash();
    archiving.startNight(hash);
    archiving.recordSeed(1, Map.of("lost", 1));
    for (int night = 0; night < 5; night++) {
      archiving.startNight(archiving.farm.createHash());
      archiving.farm.coordinator.archiveDueCampaigns();
    }
    archiving.startNight(hash);
    archiving.farm.publishCase(archiving.campaignId, foundKey, "key");
    archiving.reportAllComparisons(Verdict.REPRODUCED);
    archiving.finishNight();

    archiving.editGroup("g1", new GroupEdit.Mute(true));

    assertThat(archiving.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"STRICT_SERIALIZABLE, 3", "READ_COMMITTED, 0"})
  void lostSightingCountsUnderAStrongerModel(ConsistencyModel model, int expected) {
    String hash = farm.createHash();
    Campaign first = nights.campaign;
    nights.startNight(hash);
    nights.recordSeed(1, Map.of("lost", 1));
    nights.campaign =
        Campaign.forTarget(first.name(), first.target(), first.isolation(), model)
            .withDuration(first.duration())
            .withFloor(Duration.ZERO, null);
    nights.startNight(hash);

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @Test
  void mutedUnreducedFindingDoesNotMuteAGroupThatItsCampaignReported() {
    nights.startNight(farm.createHash());
    farm.publishCase("c1", "a", "key");
    farm.addFinding("c1", "b");
    nights.finishNight();
    muteProvisionalGroup();

    reproduceUnreducedFindings(Map.of("b", "key"));

    assertThat(getGroup("g1").muted()).isFalse();
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();
    muteGroup("g1");
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  @Test
  void unmutingOneCauseOfAMutedProvisionalGroupKeepsTheOther() {
    nights.startNight(farm.createHash());
    farm.addFinding("c1", "a");
    farm.addFinding("c1", "b");
    nights.finishNight();
    muteProvisionalGroup();
    reproduceUnreducedFindings(Map.of("a", "first", "b", "second"));
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();

    nights.editGroup("g1", new GroupEdit.Mute(false));

    assertThat(getGroup("g1").muted()).isFalse();
    assertThat(getGroup("g2").muted()).isTrue();
  }

  private void muteProvisionalGroup() {
    nights.getReport().groups().stream()
        .map(GroupSummary::id)
        .filter(id -> id.startsWith("u"))
        .forEach(this::muteGroup);
  }

  /** Runs a night on a changed build, in which each retest and comparison fails. */
  private void reproduceUnreducedFindings(Map<String, String> causesByFingerprint) {
    nights.startNight(farm.createHash());
    for (Task.Retest retest : nights.listRetests()) {
      String fingerprint =
          farm.machine.readState(
              view -> view.state.getFinding(retest.findingId()).getSightingKey());
      String causeKey = causesByFingerprint.get(fingerprint);
      String successorId = causeKey == null ? null : farm.addFinding("c2", fingerprint);
      nights.reportVerdict(retest, Verdict.REPRODUCED, successorId);
      if (successorId != null) {
        Cause cause = FarmDriver.createCause(causeKey, fingerprint);
        nights.reduceFinding(successorId, cause);
        nights.publishFinding(successorId, farm.createCase(4, Label.CONFIRMED, cause));
      }
    }
    nights.reportAllComparisons(Verdict.REPRODUCED);
    nights.finishNight();
  }

  private void answerComparison(String workerId, Verdict verdict) {
    if (farm.leaseTask(workerId) instanceof Task.Compare task) {
      ReplayCounts counts =
          new ReplayCounts(
              verdict == Verdict.UNUSABLE ? 0 : 20, verdict == Verdict.UNUSABLE ? 0 : 20);
      farm.reportResult(
          workerId,
          task,
          new TaskResult.Compared(new BaselineResult("", verdict, "", null), counts, counts));
    }
  }

  private void muteGroup(String groupId) {
    nights.editGroup(groupId, new GroupEdit.Mute(true));
  }

  private GroupSummary getGroup(String id) {
    return nights.getReport().groups().stream()
        .filter(group -> group.id().equals(id))
        .findFirst()
        .orElseThrow();
  }
}
