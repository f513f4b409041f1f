package isofarm.coordinator.state;

import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Outcome;
import isofarm.verdict.MatchOutcome;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** Runs campaigns on builds with named bugs, and answers each replay as such a build would. */
final class BuildDriver {
  final NightDriver nights;
  final FarmDriver farm;

  private final Map<String, Set<String>> bugsByCampaignId = new HashMap<>();
  private final Map<String, String> bugsByFindingId = new HashMap<>();
  private String bundleHash;

  BuildDriver() {
    this(new FarmDriver());
  }

  BuildDriver(FarmDriver farm) {
    this.farm = farm;
    nights = new NightDriver(farm);
  }

  /** Ends the current campaign, starts one on a new build, and runs its retests. */
  void startBuild(String... bugs) {
    bundleHash = farm.createHash();
    startCampaign(Set.of(bugs));
  }

  /** Like {@link #startBuild}, on the build of the current campaign. */
  void repeatBuild() {
    startCampaign(bugsByCampaignId.get(nights.campaignId));
  }

  private void startCampaign(Set<String> bugs) {
    nights.startNight(bundleHash);
    bugsByCampaignId.put(nights.campaignId, bugs);
    runReplays();
  }

  /** Adds an unreduced finding. */
  String addFinding(String bug, String fingerprintKey) {
    String id = farm.addFinding(nights.campaignId, fingerprintKey);
    bugsByFindingId.put(id, bug);
    return id;
  }

  /** Like {@link #publishCase}, for a finding that is only reduced. */
  String addReducedFinding(String bug, String causeKey) {
    String id = farm.addReducedFinding(nights.campaignId, bug, causeKey);
    bugsByFindingId.put(id, bug);
    runReplays();
    return id;
  }

  /** Publishes a case whose fingerprint and variant are {@code bug}, and runs its comparisons. */
  String publishCase(String bug, String causeKey) {
    String id = addUncomparedCase(bug, causeKey);
    runReplays();
    return id;
  }

  String addUncomparedCase(String bug, String causeKey) {
    String id = farm.publishCase(nights.campaignId, bug, causeKey);
    bugsByFindingId.put(id, bug);
    return id;
  }

  /** Runs retests and comparisons until the campaign needs no more. */
  void runReplays() {
    do {
      for (Task.Retest task : nights.listRetests()) {
        nights.reportVerdict(task, replayFinding(task.findingId(), task.campaignId()), null);
      }
      nights.reportAllComparisons(task -> replayFinding(task.findingId(), task.definitionId()));
      farm.advanceSeconds(3);
    } while (!nights.listRetests().isEmpty() || !nights.listComparisons().isEmpty());
  }

  /** Runs the experiments between cases until the campaign needs no more. Returns their number. */
  int runMatches() {
    return runMatches(
        (first, second) -> first.equals(second) ? MatchOutcome.SAME_BUG : MatchOutcome.DIFFERENT);
  }

  /** {@code experiment} gets the bugs of the two cases. */
  int runMatches(BiFunction<String, String, MatchOutcome> experiment) {
    return runMatches(experiment, task -> true);
  }

  int runMatches(
      BiFunction<String, String, MatchOutcome> experiment, Predicate<Task.Match> filter) {
    int count = 0;
    do {
      for (Task.Match task : nights.listTasks(Task.Match.class).stream().filter(filter).toList()) {
        MatchOutcome outcome =
            experiment.apply(
                bugsByFindingId.get(task.findingId()), bugsByFindingId.get(task.referenceId()));
        farm.runTask(task, new Outcome.Plain(new TaskResult.Matched(outcome, "")));
        count++;
      }
      runReplays();
    } while (nights.listTasks(Task.Match.class).stream().anyMatch(filter));
    return count;
  }

  private Verdict replayFinding(String findingId, String campaignId) {
    return bugsByCampaignId.get(campaignId).contains(bugsByFindingId.get(findingId))
        ? Verdict.REPRODUCED
        : Verdict.ABSENT;
  }
}
