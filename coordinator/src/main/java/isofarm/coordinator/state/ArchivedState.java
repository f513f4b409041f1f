package isofarm.coordinator.state;

import isofarm.api.report.GroupSummary;
import isofarm.coordinator.command.Pruning;
import isofarm.coordinator.command.WaiverRecord;
import isofarm.verdict.ExitStatus;
import isofarm.verdict.FailOn;
import isofarm.verdict.Waiver;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The snapshot in a campaign's archive. It is a private copy with the form of the live state, so
 * the same code answers queries of both. An instance is not thread-safe.
 */
public final class ArchivedState {
  private final FarmState state;
  private final CampaignRecord campaign;

  public ArchivedState(String campaignId, byte[] snapshot) throws IOException {
    state = StateMachine.parseSnapshot(snapshot);
    campaign = state.getCampaign(campaignId);
  }

  /**
   * Applies the edits of groups, the waivers, the deletions and the late findings that {@code
   * extract} holds.
   */
  public void applyChanges(ArchivePolicy.Extract extract) throws IOException {
    FarmState changes = StateMachine.parseSnapshot(extract.snapshot());
    state.groups.putAll(changes.groups);
    // This copy may lack the findings of a muting that had ended before it was made.
    List<WaiverRecord> endedMutings =
        changes.endedMutings.stream()
            .filter(
                waiver ->
                    state.waivers.contains(waiver)
                        || CampaignRecord.parseIndex(waiver.campaignId())
                            >= campaign.header.index())
            .toList();
    // The live state forgets the reported waivers that only archived campaigns need.
    state.waivers.removeIf(waiver -> waiver.kind() != Waiver.Kind.REPORTED);
    state.waivers.addAll(endedMutings);
    changes.waivers.stream()
        .filter(waiver -> waiver.kind() != Waiver.Kind.REPORTED)
        .forEach(state.waivers::add);
    state.groupIdsByKey.putAll(changes.groupIdsByKey);
    changes.deletedFindingIds.stream()
        .filter(state.findings::containsKey)
        .forEach(id -> FindingRules.deleteAndReleaseKey(state, id));
    for (FindingRecord finding : changes.findings.values()) {
      FindingRecord stored = state.findings.putIfAbsent(finding.id, finding);
      if (stored == null) {
        FindingRules.countFinding(campaign, finding);
      } else if (stored.acknowledgedAt.equals(finding.acknowledgedAt)) {
        // Another time would mean a repeated upload, which lacks the results of the first.
        state.findings.put(finding.id, finding);
      }
    }
    extract.deferredChanges().forEach(change -> AmendmentRules.applyDeferredChange(state, change));
    state.invalidateViews();
  }

  public StateView getView() {
    return new StateView(state);
  }

  /** Returns the groups of the deleted findings for which {@code failOn} fails the build. */
  public List<String> listDeletedFailureGroupIds(FailOn failOn) {
    Set<String> failingIds =
        state.getGate(campaign).gate.listDeletedFailures(failOn).stream()
            .filter(verdict -> verdict.decideExit(failOn) == ExitStatus.FAILED)
            .map(verdict -> verdict.finding().id())
            .collect(Collectors.toSet());
    return state.campaigns.stream()
        .flatMap(each -> each.deletedFindings.stream())
        .filter(deleted -> failingIds.contains(deleted.facts().id()))
        .map(DeletedFinding::groupId)
        .toList();
  }

  public byte[] encodeSnapshot() {
    return StateMachine.encodeSnapshot(state);
  }

  /** Returns the hashes of the blobs of the campaign's findings. */
  public Set<String> listBlobs() {
    return state.listFindings(campaign.findingIds).stream()
        .flatMap(RetentionRules::streamBlobs)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Prunes this copy as the live state will be pruned. Returns nothing if that changed the verdict
   * of a later campaign, in which case the live state must keep its records.
   */
  public Optional<Pruning> pruneAndVerify() {
    String name = campaign.getSeriesName();
    List<CampaignRecord> archived =
        state.listCampaigns(name).stream()
            .filter(each -> each.archive != null || each.equals(campaign))
            .toList();
    Pruning pruning = PruningPolicy.planPruning(state, name, archived);
    Set<Object> expected = computeLaterResults(name, archived);
    state.listFindings(campaign.findingIds).forEach(finding -> finding.archived = true);
    ArchiveRules.applyPruning(state, pruning);
    return computeLaterResults(name, archived).equals(expected)
        ? Optional.of(pruning)
        : Optional.empty();
  }

  private Set<Object> computeLaterResults(String name, List<CampaignRecord> archived) {
    Set<Object> results = new HashSet<>();
    for (CampaignRecord later : state.listCampaigns(name)) {
      if (!archived.contains(later)) {
        for (GroupSummary group : new GroupView(state, later).listGroups()) {
          // A provisional group that passes leaves the report with its last sampled finding.
          if (!group.provisional() || !group.decisions().isEmpty()) {
            List<?> exits =
                group.decisions().stream()
                    .map(each -> List.of(each.failOn(), each.status()))
                    .toList();
            results.add(
                Arrays.asList(
                    later.getId(), group.id(), group.status(), group.introduced(), exits));
          }
        }
      }
    }
    return results;
  }
}
