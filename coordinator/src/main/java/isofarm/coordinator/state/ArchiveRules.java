package isofarm.coordinator.state;

import isofarm.api.report.CaseSummary;
import isofarm.api.work.Task;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Pruning;
import isofarm.coordinator.command.WaiverRecord;
import isofarm.replication.BlobHash;
import isofarm.verdict.Waiver;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** Moves ended campaigns out of memory. No finding leaves it unless an archive holds it (P1). */
final class ArchiveRules {
  private ArchiveRules() {}

  static boolean archiveCampaign(FarmState state, Command.ArchiveCampaign command) {
    CampaignRecord campaign = state.getCampaign(command.campaignId());
    if (!campaign.state.hasEnded()
        || !computeRevision(state, campaign).equals(command.revision())) {
      return false;
    }
    campaign.archive = command.archive();
    campaign.archiveOutdated = false;
    campaign.deferredChanges.clear();
    state.listFindings(campaign.findingIds).forEach(finding -> finding.archived = true);
    applyPruning(state, command.pruning());
    return true;
  }

  /** Returns a hash of everything that can change the archive of an ended campaign. */
  static String computeRevision(FarmState state, CampaignRecord campaign) {
    StringBuilder text =
        new StringBuilder(campaign.endMillis + " " + state.deletedFindingIds.size());
    for (FindingRecord finding : state.listFindings(campaign.findingIds)) {
      text.append(
          Arrays.asList(
              finding.id,
              finding.getBestSchedule().hash(),
              finding.smallestConfirmed == null
                  ? null
                  : finding.smallestConfirmed.schedule().hash(),
              finding.assignedGroupId,
              finding.assignedMaskedGroupId));
    }
    // The revisions in logs up to format 3 have no such count.
    if (campaign.amendmentCount > 0) {
      text.append(" ").append(campaign.amendmentCount);
    }
    return BlobHash.computeHash(text.toString().getBytes(StandardCharsets.UTF_8)).hex();
  }

  /** Keeps a new or changed finding in memory until its campaign is archived again. */
  static void markUnarchived(FarmState state, FindingRecord finding) {
    CampaignRecord campaign = state.getCampaign(finding);
    finding.archived = false;
    campaign.archiveOutdated = campaign.archive != null;
  }

  /** Deletes a finding that is in memory, or that the leader has found in an archive. */
  static void deleteFinding(FarmState state, Command.DeleteFinding command) {
    String id = command.findingId();
    if (command.recordsDeletion() && state.deletedFindingIds.contains(id)) {
      return;
    }
    Optional<CampaignRecord> archived = findArchivedOwner(state, id);
    if (archived.isEmpty()
        || state.findings.containsKey(id)
        || state.deletedFindingIds.contains(id)) {
      if (command.recordsDeletion()) {
        FindingRules.deleteAndReleaseKey(state, id);
      } else {
        FindingRules.deleteFinding(state, id);
      }
    }
    command.retainedEdits().forEach(edits -> Format4Rules.applyRetainedEdits(state, edits));
    if (command.recordsDeletion()
        || state.campaigns.stream().anyMatch(campaign -> campaign.archive != null)) {
      state.deletedFindingIds.add(id);
    }
    archived.ifPresent(campaign -> campaign.archiveOutdated = true);
    state.cacheEpoch = UUID.randomUUID().toString();
  }

  /** Returns the campaign that {@code findingId} names, if that is archived. */
  static Optional<CampaignRecord> findArchivedOwner(FarmState state, String findingId) {
    return Optional.of(CampaignRecord.parseIndex(findingId.split("-", 2)[0]))
        .filter(index -> index >= 0 && index < state.campaigns.size())
        .map(state.campaigns::get)
        .filter(campaign -> campaign.archive != null);
  }

  static void applyPruning(FarmState state, Pruning pruning) {
    for (WaiverRecord waiver : pruning.endedWaivers()) {
      if (state.waivers.remove(waiver) && waiver.kind() == Waiver.Kind.MUTED) {
        state.endedMutings.add(waiver);
      }
    }
    Set<CampaignRecord> pruned = new HashSet<>();
    Set<String> deletedScheduleIds =
        state.campaigns.stream()
            .flatMap(campaign -> campaign.deletedFindings.stream())
            .map(deleted -> deleted.facts().scheduleId())
            .collect(Collectors.toSet());
    pruning
        .replayKeys()
        .forEach(
            (id, keys) -> {
              CampaignRecord campaign = state.getCampaign(id);
              pruned.add(campaign);
              campaign.retests.keySet().retainAll(keys);
              campaign.replays.removeIf(
                  row ->
                      !keys.contains(row.formatKey())
                          && !deletedScheduleIds.contains(row.scheduleId()));
            });
    // A campaign can have started since the leader's decision.
    Set<String> keptIds = listReferencedFindingIds(state, state.waivers, pruned);
    keptIds.addAll(pruning.findings().keySet());
    pruning
        .findings()
        .forEach(
            (id, kept) -> {
              FindingRecord finding = state.findings.get(id);
              if (finding != null && finding.archived) {
                finding.retired = kept.retired();
                finding.assignedGroupId =
                    kept.groupId() == null ? finding.assignedGroupId : kept.groupId();
              }
            });
    Set<String> lostKeys =
        state.campaigns.stream()
            .filter(unused -> !state.isEntryBeforeFormat6())
            .flatMap(campaign -> campaign.sightings.listLostKeys().stream())
            .collect(Collectors.toSet());
    pruning
        .replayKeys()
        .keySet()
        .forEach(id -> pruneCampaign(state, state.getCampaign(id), keptIds, lostKeys));
    state.invalidateViews();
  }

  /** Returns the findings that a waiver, or a campaign outside {@code pruned}, refers to. */
  static Set<String> listReferencedFindingIds(
      FarmState state, List<WaiverRecord> waivers, Set<CampaignRecord> pruned) {
    Set<String> memberIds = new HashSet<>();
    waivers.forEach(waiver -> memberIds.addAll(waiver.memberIds()));
    for (CampaignRecord campaign : state.campaigns) {
      campaign.retests.values().forEach(retest -> memberIds.add(retest.task().findingId()));
      if (!pruned.contains(campaign) && campaign.archive == null) {
        campaign.replays.forEach(row -> memberIds.add(row.memberId()));
        memberIds.addAll(Objects.requireNonNullElse(campaign.openRetestIds, Set.<String>of()));
      }
    }
    for (Lease lease : state.leases.values()) {
      if (lease.getTask() instanceof Task.FindingTask task) {
        memberIds.add(task.findingId());
      }
    }
    return memberIds.stream()
        .map(CaseSummary::parseFindingId)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** The counts of {@code lostKeys} stay, because a later campaign of the same build needs them. */
  private static void pruneCampaign(
      FarmState state, CampaignRecord campaign, Set<String> keptIds, Set<String> lostKeys) {
    Set<String> fingerprintKeys = new HashSet<>(lostKeys);
    Set<String> jobIds = new HashSet<>();
    for (FindingRecord finding : state.listFindings(campaign.findingIds)) {
      if (finding.archived && !keptIds.contains(finding.id)) {
        state.findings.remove(finding.id);
      } else {
        fingerprintKeys.add(finding.upload.fingerprint().key());
        Collections.addAll(
            jobIds, Task.Reduce.formatJobId(finding.id), Task.Publish.formatJobId(finding.id));
      }
    }
    campaign.findingIds.retainAll(state.findings.keySet());
    campaign.findingIds.trimToSize();
    campaign.caseIds.retainAll(state.findings.keySet());
    campaign.jobs.keySet().retainAll(jobIds);
    campaign.sightings.retainCounts(fingerprintKeys);
    Set<Waiver.Kind> waiverKinds =
        state.waivers.stream()
            .filter(each -> each.campaignId().equals(campaign.getId()))
            .map(WaiverRecord::kind)
            .collect(Collectors.toSet());
    // The gate asks which fingerprints the campaign of an accepted build did not sight.
    if (!waiverKinds.contains(Waiver.Kind.ACCEPTED)) {
      campaign.sightings.retainRunCounts(fingerprintKeys);
      if (!waiverKinds.contains(Waiver.Kind.MUTED)) {
        campaign.sightings.retainNativeRunCounts(fingerprintKeys);
      }
    }
    campaign
        .grouping
        .baselineResults
        .keySet()
        .removeIf(caseId -> !campaign.caseIds.contains(CaseSummary.parseFindingId(caseId)));
    if (campaign.findingIds.isEmpty()) {
      campaign.grouping.routes.clear();
    }
    campaign.grouping.announcedGroupIds.clear();
    campaign.counters.samples.clear();
    campaign.seeds.pending.clear();
    campaign.seeds.failureCauses.clear();
    campaign.seeds.offlineNumbers.clear();
    campaign.usage.clear();

    campaign.spoolingWorkerIds.clear();
    campaign.stoppedWorkers.clear();
  }
}
