package isofarm.coordinator.state;

import isofarm.verdict.BuildId;
import isofarm.verdict.Replay;
import isofarm.verdict.ReplayOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The replays of the campaigns of one name, and the builds on which they ran. */
final class EvidenceTable {
  private final FarmState state;
  private final List<CampaignRecord> campaigns;
  private final Map<String, List<Row>> rowsBySchedule = new LinkedHashMap<>();
  private final Map<String, BuildId> buildsByDefinition = new HashMap<>();

  /** A stored row and the campaign that ran it. */
  record Row(CampaignRecord campaign, BuildId build, ReplayRecord replay) {
    Replay convertToReplay(String scheduleId) {
      return new Replay(
          scheduleId,
          build,
          campaign.getGuarantee(),
          campaign.header.index(),
          replay.outcome(),
          replay.counts().runs(),
          replay.counts().hits(),
          replay.isControlled());
    }
  }

  EvidenceTable(FarmState state, List<CampaignRecord> campaigns) {
    this.state = state;
    this.campaigns = campaigns;
    for (CampaignRecord campaign : campaigns) {
      for (ReplayRecord replay : campaign.replays) {
        rowsBySchedule
            .computeIfAbsent(replay.scheduleId(), unused -> new ArrayList<>())
            .add(new Row(campaign, getBuild(replay.definitionId()), replay));
      }
    }
  }

  /** {@code definitionId} is the id of a campaign, or that of the baseline which one names. */
  BuildId getBuild(String definitionId) {
    return buildsByDefinition.computeIfAbsent(
        definitionId,
        id ->
            CampaignRecord.parseIndex(id) >= 0
                ? state.getCampaign(id).getBuildId()
                : new BuildId(Definitions.getDefinition(state, id).computeBuildId()));
  }

  Stream<Row> streamRows() {
    return rowsBySchedule.values().stream().flatMap(List::stream);
  }

  /** Returns the rows of the member's present schedule, in the order of their campaigns. */
  List<Row> listRows(GroupMember member) {
    return rowsBySchedule.getOrDefault(member.computeScheduleId(), List.of());
  }

  /** Returns the builds that are known to fail the member's schedule. */
  Set<BuildId> listFailingBuilds(GroupMember member) {
    Set<BuildId> builds = listBuilds(member, ReplayOutcome.REPRODUCED);
    builds.add(state.getCampaign(member.finding()).getBuildId());
    return builds;
  }

  /** Returns the builds on which the member's schedule was absent, and has never failed. */
  Set<BuildId> listPassingBuilds(GroupMember member) {
    Set<BuildId> builds = listBuilds(member, ReplayOutcome.ABSENT);
    builds.removeAll(listFailingBuilds(member));
    return builds;
  }

  private Set<BuildId> listBuilds(GroupMember member, ReplayOutcome outcome) {
    return listRows(member).stream()
        .filter(row -> row.replay().outcome() == outcome)
        .map(Row::build)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns a definition by which the workers of {@code tested} can start {@code build}. */
  Optional<String> findDefinitionId(BuildId build, CampaignRecord tested) {
    return tested
        .findNamedBaselineId()
        .filter(id -> getBuild(id).equals(build))
        .or(
            () ->
                campaigns.stream()
                    .filter(each -> each.getBuildId().equals(build) && state.hasStoredBuild(each))
                    .map(CampaignRecord::getId)
                    .findFirst());
  }
}
