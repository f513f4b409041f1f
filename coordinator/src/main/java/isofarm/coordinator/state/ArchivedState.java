package isofarm.coordinator.state;

import isofarm.coordinator.command.Pruning;
import java.io.IOException;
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
   * Applies the edits of groups, the deletions and the late findings that {@code extract} holds.
   */
  public void applyChanges(ArchivePolicy.Extract extract) throws IOException {
    FarmState changes = StateMachine.parseSnapshot(extract.snapshot());
    state.groups.putAll(changes.groups);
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
    state.campaigns.forEach(each -> each.backlog = null);
  }

  public StateView getView() {
    return new StateView(state);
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
   * Prunes this copy as the live state will be pruned. Returns nothing if that changed a later
   * report or the next retests, in which case the live state must keep its records.
   */
  public Optional<Pruning> pruneAndVerify() {
    String name = campaign.getCampaign().name();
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
    for (ScheduleRow row : RetestPolicy.selectRows(state, name, Integer.MAX_VALUE)) {
      results.add(
          List.of(
              row.getMember().getId(),
              row.getLastFailingCampaignId(),
              row.isFixed(),
              row.hasReplayed()));
    }
    for (CampaignRecord later : state.listCampaigns(name)) {
      if (!archived.contains(later)) {
        results.add(List.of(later.getId(), new GroupView(state, later).listGroups()));
      }
    }
    return results;
  }
}
