package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.work.Task;

/** The jobs that decide whether two causes are one bug. */
final class MatchJobs {
  private MatchJobs() {}

  /** Both members must have a cause and a verdict. */
  static Task.Match createTask(
      CampaignGate result, GroupMember candidate, GroupMember reference, String definitionId) {
    return new Task.Match(
        0,
        result.campaign.getId(),
        candidate.finding().id,
        candidate.masked(),
        getCauseKey(result, candidate),
        reference.finding().id,
        reference.masked(),
        getCauseKey(result, reference),
        definitionId);
  }

  private static String getCauseKey(CampaignGate result, GroupMember member) {
    return requireNonNull(result.gate.findVerdict(member.getId()).orElseThrow().finding().cause());
  }
}
