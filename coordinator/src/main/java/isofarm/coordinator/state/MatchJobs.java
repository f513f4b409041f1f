package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.work.Task;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.queue.Urgency;
import isofarm.history.finding.Label;
import isofarm.verdict.BuildId;
import isofarm.verdict.FindingVerdict;
import isofarm.verdict.MissingMatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The jobs that compare races with muted ones, as the gate asks. */
final class MatchJobs {
  private final CampaignGate result;
  private final Map<String, List<GroupMember>> membersByKey = new HashMap<>();

  private MatchJobs(CampaignGate result) {
    this.result = result;
    for (FindingVerdict verdict : result.gate.listVerdicts()) {
      String key = verdict.finding().cause();
      if (key != null) {
        membersByKey
            .computeIfAbsent(key, unused -> new ArrayList<>())
            .add(result.getMember(verdict));
      }
    }
  }

  static List<Job> listJobs(CampaignGate result) {
    MatchJobs jobs = new MatchJobs(result);
    return result.gate.listMissingMatches().stream()
        .flatMap(missing -> jobs.createJob(missing).stream())
        .toList();
  }

  /** The likeliest pairs go first, since one match makes the others of its cause needless. */
  private Optional<Job> createJob(MissingMatch missing) {
    GroupMember candidate =
        selectMember(missing.cause(), result.campaign.getBuildId()).orElse(null);
    GroupMember reference = selectMember(missing.mutedCause(), missing.build()).orElse(null);
    String definitionId =
        result.series.evidence.findDefinitionId(missing.build(), result.campaign).orElse(null);
    if (candidate == null || reference == null || definitionId == null || awaitsCase(missing)) {
      return Optional.empty();
    }
    int similarity =
        result.series.state.similarities.estimateSimilarity(
            candidate.findCause().orElseThrow(), reference.findCause().orElseThrow());
    return Optional.of(
        Job.forTask(
            createTask(result, candidate, reference, definitionId),
            JobClass.REDUCTION,
            Urgency.REQUIRED,
            new Job.Rank(false, 1, -similarity)));
  }

  /** Returns the first reliable case with {@code key}, if possible one found on {@code build}. */
  private Optional<GroupMember> selectMember(String key, BuildId build) {
    CampaignSeries series = result.series;
    return membersByKey.getOrDefault(key, List.of()).stream()
        .min(
            Comparator.comparing(
                    (GroupMember each) -> !series.evidence.listFailingBuilds(each).contains(build))
                .thenComparing(each -> !each.isCase())
                .thenComparing(each -> !series.getCampaign(each).getBuildId().equals(build))
                .thenComparing(each -> each.isCase() && each.getCase().label() == Label.FLAKY));
  }

  /** Returns whether the first case of the cause is still being published. */
  private boolean awaitsCase(MissingMatch missing) {
    List<GroupMember> members = membersByKey.getOrDefault(missing.cause(), List.of());
    Backlog backlog = result.series.state.getShrinkBacklog(result.campaign);
    return members.stream().noneMatch(GroupMember::isCase)
        && members.stream().anyMatch(each -> backlog.hasRequiredShrink(each.finding()));
  }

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
