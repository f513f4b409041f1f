package isofarm.coordinator.state;

import static isofarm.api.report.CaseVerdict.ABSENT;
import static isofarm.api.report.CaseVerdict.FIXED;
import static isofarm.api.report.CaseVerdict.INCONCLUSIVE;
import static isofarm.api.report.CaseVerdict.STILL_FAILING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Identifier;
import isofarm.api.report.CaseVerdict;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.ReplayCounts;
import isofarm.replication.BlobHash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Groups over several nights. */
class RetestRulesTest {
  private final FarmDriver farm = new FarmDriver();
  private final List<String> bundleHashes = new ArrayList<>();
  private String campaignId;

  @BeforeEach
  void startFirstNight() {
    startNight();
  }

  @Test
  void groupKeepsItsIdThroughEveryStatus() {
    farm.publishCase(campaignId, "shape", "key");
    assertThat(listStatuses()).containsExactly("g1 new");

    assertThat(retestOnNextNight(STILL_FAILING).get(0).controlCampaignId()).isEqualTo("c1");
    assertThat(listStatuses()).containsExactly("g1 still-failing");
    retestOnNextNight(INCONCLUSIVE);
    assertThat(listStatuses()).containsExactly("g1 inconclusive");
    assertThat(retestOnNextNight(FIXED).get(0).controlCampaignId()).isEqualTo("c2");
    assertThat(listStatuses()).containsExactly("g1 fixed");
    assertThat(retestOnNextNight(ABSENT).get(0).controlCampaignId()).isNull();
    assertThat(listStatuses()).containsExactly("g1 fixed");
    retestOnNextNight(STILL_FAILING);
    assertThat(listStatuses()).containsExactly("g1 regressed");
    retestOnNextNight(STILL_FAILING);
    assertThat(listStatuses()).containsExactly("g1 still-failing");
  }

  @Test
  void absenceWithoutControlIsInconclusive() {
    farm.publishCase(campaignId, "shape", "key");
    retestOnNextNight(ABSENT);

    assertThat(listStatuses()).containsExactly("g1 inconclusive");
  }

  @Test
  void newCaseOverridesFixedRetestAndBecomesTheRetestedCase() {
    farm.publishCase(campaignId, "shape", "key");
    retestOnNextNight(FIXED);
    String newCase = farm.publishCase(campaignId, "shape", "key");
    assertThat(listStatuses()).containsExactly("g1 still-failing");

    assertThat(retestOnNextNight(STILL_FAILING).get(0).caseId()).isEqualTo(newCase);
    assertThat(listStatuses()).containsExactly("g1 still-failing");
  }

  @Test
  void buildThatFixesOnlyOneCaseSplitsTheGroup() {
    farm.publishCase(campaignId, "x", "key");
    farm.publishCase(campaignId, "y", "key");
    retestOnNextNight(FIXED, STILL_FAILING);

    assertThat(listStatuses()).containsExactly("g1 still-failing", "g2 fixed");
  }

  @Test
  void mergedGroupReceivesFutureCasesAndCanBeSplit() {
    farm.publishCase(campaignId, "x", "first");
    String second = farm.publishCase(campaignId, "y", "second");
    assertThat(editGroup("g2", new GroupEdit.Merge("g1"))).isEqualTo("g1");
    assertThat(editGroup("g1", new GroupEdit.Merge("g2"))).isEqualTo("g1");
    farm.publishCase(campaignId, "z", "second");
    assertThat(listStatuses()).containsExactly("g1 new");

    assertThat(editGroup("g1", new GroupEdit.Split(List.of(second)))).isEqualTo("g3");
    assertThat(editGroup("g1", new GroupEdit.Split(List.of(second)))).isEqualTo("g3");
    assertThatThrownBy(() -> editGroup("g3", new GroupEdit.Split(List.of(second))))
        .hasMessageContaining("not all");
  }

  @Test
  void noteAndMuteCarryOverToTheNextNight() {
    farm.publishCase(campaignId, "x", "key");
    editGroup("g1", new GroupEdit.Annotate("ticket 42"));
    editGroup("g1", new GroupEdit.Mute(true));
    retestOnNextNight(STILL_FAILING);

    GroupSummary group = farm.getReport(campaignId).groups().get(0);
    assertThat(group.note()).isEqualTo("ticket 42");
    assertThat(group.muted()).isTrue();
  }

  @Test
  void retentionKeepsTheBundleOfOpenCaseAndEveryFinding() {
    farm.publishCase(campaignId, "x", "key");
    retestOnNextNight(INCONCLUSIVE);
    retestOnNextNight(INCONCLUSIVE);
    assertThat(listBundlesAfterOneMonth())
        .containsExactly(bundleHashes.get(0), bundleHashes.get(2));

    retestOnNextNight(FIXED);
    assertThat(listBundlesAfterOneMonth()).containsExactly(bundleHashes.get(3));
    assertThat(farm.machine.listReferencedBlobs()).hasSize(3);
  }

  private void startNight() {
    if (campaignId != null) {
      farm.cancelCampaign(campaignId);
    }
    String bundleHash = farm.createHash();
    bundleHashes.add(bundleHash);
    campaignId =
        farm.submitCampaign(Samples.createCampaign(Duration.ofHours(8)), bundleHash, false);
  }

  private List<Task.Retest> retestOnNextNight(CaseVerdict... verdicts) {
    startNight();
    List<Task.Retest> tasks = new ArrayList<>();
    for (CaseVerdict verdict : verdicts) {
      Task.Retest task = (Task.Retest) farm.leaseTask("a");
      farm.reportResult(
          "a", task, new TaskResult.Retested(verdict, "", new ReplayCounts(20, 0), null));
      tasks.add(task);
    }
    assertThat(farm.getSummary(campaignId).unfinishedTaskCount()).isZero();
    return tasks;
  }

  private String editGroup(String groupId, GroupEdit edit) {
    return farm.apply(new Command.EditGroup(groupId, edit), Identifier.class).id();
  }

  private List<String> listStatuses() {
    return farm.getReport(campaignId).groups().stream()
        .map(group -> group.id() + " " + group.status())
        .toList();
  }

  private List<String> listBundlesAfterOneMonth() {
    farm.time = farm.time.plus(Duration.ofDays(30));
    farm.advanceSeconds(1);
    Set<BlobHash> referenced = farm.machine.listReferencedBlobs();
    return bundleHashes.stream().filter(hash -> referenced.contains(new BlobHash(hash))).toList();
  }
}
