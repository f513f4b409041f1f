package isofarm.coordinator.state;

import isofarm.api.report.CaseSummary;
import isofarm.coordinator.command.ArchiveRef;
import isofarm.coordinator.command.Command;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when a campaign is archived, and copies what its archive needs from the live state. */
public final class ArchivePolicy {
  /** The newest ended campaigns of each name stay whole. Three nights cover a weekend. */
  static final int RECENT_CAMPAIGN_COUNT = 3;

  /** A name that is used once, such as that of a pull request, is archived after this time. */
  private static final Duration MAX_AGE = Duration.ofDays(7);

  private final FarmState state;

  /**
   * A copy from the live state, which {@link ArchivedState} reads.
   *
   * @param archive the campaign's present archive, if it has one
   * @param snapshot what that archive lacks, or else the whole content of the first archive
   */
  public record Extract(
      String campaignId,
      String revision,
      @Nullable ArchiveRef archive,
      byte[] snapshot,
      List<Command> deferredChanges) {}

  ArchivePolicy(FarmState state) {
    this.state = state;
  }

  /** Returns a campaign whose rejections are needed, or the oldest that is due or outdated. */
  public Optional<Extract> extractDueCampaign(Set<String> skippedIds) {
    Map<String, Integer> laterCounts = new HashMap<>();
    Instant oldestEnd = state.clock.getWallTime().minus(MAX_AGE);
    CampaignRecord due =
        state.listActiveCampaigns().stream()
            .flatMap(active -> streamArchivesWithoutRejections(state, active))
            .filter(each -> !skippedIds.contains(each.getId()))
            .findFirst()
            .orElse(null);
    if (due != null) {
      return Optional.of(extractCampaign(due));
    }
    for (int index = state.campaigns.size() - 1; index >= 0; index--) {
      CampaignRecord campaign = state.campaigns.get(index);
      if (campaign.endedAt != null) {
        boolean isOld =
            laterCounts.merge(campaign.getSeriesName(), 1, Integer::sum) > RECENT_CAMPAIGN_COUNT
                || campaign.endedAt.isBefore(oldestEnd);
        if ((campaign.archive == null ? isOld : campaign.archiveOutdated)
            && !campaign.lacksVerdictRecord()
            && !skippedIds.contains(campaign.getId())) {
          due = campaign;
        }
      }
    }
    return Optional.ofNullable(due).map(this::extractCampaign);
  }

  /**
   * Returns the campaigns of the build of {@code tested} that were archived in format 5. Only a new
   * archive shows whether they have rejected it.
   */
  static Stream<CampaignRecord> streamArchivesWithoutRejections(
      FarmState state, CampaignRecord tested) {
    return state.listCampaigns(tested.getSeriesName()).stream()
        .filter(each -> each.archive != null && each.archive.rejectedGroupIds() == null)
        .filter(each -> !each.isConverted && each.getBuildId().equals(tested.getBuildId()));
  }

  /** Returns nothing unless the campaign is archived. */
  public Optional<Extract> extractArchivedCampaign(String campaignId) {
    return Optional.of(state.getCampaign(campaignId))
        .filter(campaign -> campaign.archive != null)
        .map(this::extractCampaign);
  }

  /** Returns the archive in which to look for a finding or a case that is not in memory. */
  public Optional<ArchiveRef> findArchive(String caseId) {
    return state.findings.containsKey(CaseSummary.parseFindingId(caseId))
        ? Optional.empty()
        : ArchiveRules.findArchivedOwner(state, caseId).map(campaign -> campaign.archive);
  }

  private Extract extractCampaign(CampaignRecord campaign) {
    FarmState part = new FarmState();
    part.clock = state.clock;
    part.groups.putAll(state.groups);
    if (campaign.archive != null) {
      part.endedMutings.addAll(state.endedMutings);
    }
    part.waivers.addAll(state.waivers);
    part.deletedFindingIds.addAll(state.deletedFindingIds);
    part.groupIdsByKey.putAll(state.groupIdsByKey);
    if (campaign.archive == null) {
      part.bundles.putAll(state.bundles);
      addReportInputs(part, campaign);
    } else {

      state.listFindings(campaign.findingIds).stream()
          .filter(finding -> !finding.archived)
          .forEach(finding -> part.findings.put(finding.id, finding));
    }
    return new Extract(
        campaign.getId(),
        ArchiveRules.computeRevision(state, campaign),
        campaign.archive,
        StateMachine.encodeSnapshot(part),
        List.copyOf(campaign.deferredChanges));
  }

  /** A report depends on the earlier campaigns of its name, and on the retests of the next few. */
  private void addReportInputs(FarmState part, CampaignRecord campaign) {
    String name = campaign.getSeriesName();
    List<CampaignRecord> series = state.listCampaigns(name);
    CampaignRecord last =
        series.get(Math.min(series.size() - 1, series.indexOf(campaign) + RECENT_CAMPAIGN_COUNT));
    for (CampaignRecord each : state.campaigns.subList(0, last.header.index() + 1)) {
      if (each.getSeriesName().equals(name)) {
        part.campaigns.add(each);
        each.findingIds.forEach(id -> part.findings.put(id, state.getFinding(id)));
      } else {
        // A campaign's id is its index, so the others leave a placeholder.
        part.campaigns.add(new CampaignRecord(each.header));
      }
    }
  }
}
