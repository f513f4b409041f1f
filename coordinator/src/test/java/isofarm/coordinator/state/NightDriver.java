package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Identifier;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.queue.Job;
import isofarm.history.finding.Cause;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.RunEvidence;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Verb;
import isofarm.report.ci.ReportVerdict;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Runs successive campaigns of one name on a {@link FarmDriver}. */
final class NightDriver {
  static final ReplayCounts HIT = new ReplayCounts(1, 1);
  static final ReplayCounts NO_HIT = new ReplayCounts(20, 0);

  final FarmDriver farm;
  String campaignId;
  String webhook;
  boolean crashes;
  boolean hasEmptyScans;
  String build = "build-1";
  boolean hasChangedFiles;
  Campaign campaign = Samples.createCampaign(Duration.ofHours(8));

  NightDriver() {
    this(new FarmDriver());
  }

  NightDriver(FarmDriver farm) {
    this.farm = farm;
  }

  /** Ends the current campaign and starts the next. {@code bundleHash} may be null. */
  void startNight(String bundleHash) {
    if (campaignId != null) {
      recordSeed(0, Map.of());
      endCampaign();
    }
    startCampaign(bundleHash);
  }

  /** Starts a campaign without ending the current one. */
  void startCampaign(String bundleHash) {
    farm.advanceSeconds(1);
    campaignId = farm.submitCampaign(campaign.withWebhook(webhook), bundleHash, false);
    farm.startCampaigns();
  }

  /** Records a seed with enough evidence for exit code 0, and finishes the campaign. */
  void finishNight() {
    recordSeed(0, Map.of());
    farm.advanceSeconds(1);
    endCampaign();
  }

  /** Records a seed of 9,000 commits, at most once for each {@code sequenceNumber}. */
  void recordSeed(int sequenceNumber, Map<String, Integer> sightingCounts) {
    Map<Verb, Long> counts = Map.of(Verb.GET, 20_000L, Verb.PUT, 20_000L);
    RunStatistics statistics =
        new RunStatistics(
            60_000,
            40_000,
            10_000,
            9_000,
            1_000,
            0,
            0,
            0,
            hasEmptyScans ? withScans(counts, 1_000) : counts,
            new RunEvidence(hasEmptyScans ? withScans(counts, 0) : counts, List.of(), Map.of()));
    farm.apply(
        new Command.RecordOffline(
            campaignId,
            "worker",
            sequenceNumber,
            1,
            new Outcome.Seed(
                build, statistics, sightingCounts, crashes, 0, List.of(), hasChangedFiles)),
        ResultStatus.class);
  }

  private static Map<Verb, Long> withScans(Map<Verb, Long> counts, long scanCount) {
    Map<Verb, Long> extended = new EnumMap<>(counts);
    extended.put(Verb.SCAN, scanCount);
    return extended;
  }

  /** Ends the fuzzing, after which findings that are still being shrunk are compared too. */
  void startDrain() {
    farm.apply(
        new Command.ChangePhase(
            campaignId, CampaignState.FUZZING, CampaignState.DRAINING, null, null),
        Boolean.class);
  }

  /** Has no effect on a campaign that has already ended. */
  void endCampaign() {
    for (CampaignState phase : List.of(CampaignState.FUZZING, CampaignState.DRAINING)) {
      farm.apply(
          new Command.ChangePhase(campaignId, phase, CampaignState.FINISHED, null, null),
          Boolean.class);
    }
  }

  /** Returns the unfinished retests, in the order of their findings' acknowledgement. */
  List<Task.Retest> listRetests() {
    return listTasks(Task.Retest.class);
  }

  /** Like {@link #listRetests}, for the replays on other builds. */
  List<Task.Compare> listComparisons() {
    return listTasks(Task.Compare.class);
  }

  /** Returns the jobs of one type that are not delayed indefinitely. */
  <T extends Task.FindingTask> List<T> listTasks(Class<T> type) {
    return farm.machine.readState(
        view -> {
          List<String> order =
              view.state.campaigns.stream()
                  .flatMap(campaign -> campaign.findingIds.stream())
                  .toList();
          return view.state.getBacklog(view.state.getCampaign(campaignId)).listJobs().stream()
              .filter(job -> job.earliestMillis() < Long.MAX_VALUE)
              .map(Job::task)
              .filter(type::isInstance)
              .map(type::cast)
              .sorted(
                  Comparator.comparingInt((T task) -> order.indexOf(task.findingId()))
                      .thenComparing(task -> task.getJobId().contains("retained")))
              .toList();
        });
  }

  /** Records a result whose control, if it needs one, reproduces the schedule. */
  void reportVerdict(Task.Retest task, Verdict verdict, String uploadedId) {
    ReplayCounts control =
        verdict == Verdict.ABSENT && task.controlCampaignId() != null ? HIT : null;
    reportResult(
        task,
        new TaskResult.Retested(
            verdict, "", verdict == Verdict.REPRODUCED ? HIT : NO_HIT, control, uploadedId));
  }

  void reportResult(Task.Retest task, TaskResult.Retested result) {
    farm.runTask(task, new Outcome.Plain(result));
    farm.advanceSeconds(1);
  }

  void reduceFinding(String findingId, Cause cause) {
    farm.runTask(new Task.Reduce(0, campaignId, findingId, false, 0), farm.createReduction(cause));
  }

  void publishFinding(String findingId, Outcome.Shrunk outcome) {
    farm.runTask(new Task.Publish(0, campaignId, findingId, outcome.cause(), false, 0), outcome);
  }

  String editGroup(String groupId, GroupEdit edit) {
    return farm.editGroup(groupId, edit);
  }

  void acceptBuild() {
    farm.apply(new Command.AcceptBuild(campaignId), Identifier.class);
  }

  CampaignReport getReport() {
    return farm.getReport(campaignId);
  }

  /** Records a result whose replays on the tested build all fail, unless it decides nothing. */
  void reportComparison(Task.Compare task, Verdict verdict) {
    ReplayCounts none = new ReplayCounts(0, 0);
    ReplayCounts hits = new ReplayCounts(8, 8);
    farm.runTask(
        task,
        new Outcome.Plain(
            new TaskResult.Compared(
                new BaselineResult("", verdict, "", null),
                verdict == Verdict.REPRODUCED ? hits : verdict == Verdict.UNUSABLE ? none : NO_HIT,
                verdict == Verdict.ABSENT ? hits : none)));
    farm.advanceSeconds(3);
  }

  /** Also answers the retests that these results call for. */
  void reportAllRetests(Verdict verdict) {
    while (!listRetests().isEmpty()) {
      listRetests().forEach(task -> reportVerdict(task, verdict, null));
    }
  }

  void reportAllComparisons(Verdict verdict) {
    reportAllComparisons(task -> verdict);
  }

  /** Also answers the comparisons that these results call for. */
  void reportAllComparisons(Function<Task.Compare, Verdict> verdicts) {
    while (!listComparisons().isEmpty()) {
      Task.Compare task = listComparisons().get(0);
      reportComparison(task, verdicts.apply(task));
    }
  }

  List<String> listStatuses() {
    return getReport().groups().stream().map(group -> group.id() + " " + group.status()).toList();
  }

  /** Starts a night whose target answers BUILD with {@code buildName}. */
  void startBuild(String buildName, boolean hasBundle) {
    startNight(hasBundle ? farm.createHash() : null);
    build = buildName;
    recordSeed(0, Map.of());
  }

  /** Gives later campaigns a setting with the YAML list {@code values}. */
  void setAlternatives(Path directory, String values) throws IOException {
    String text =
        "{isolation: serializable, target: {command: [server, '{port}', '{setting:cache}'], settings: {cache: "
            + values
            + "}}}";
    campaign =
        campaign.withTarget(
            CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text))
                .target());
  }

  GroupSummary getFirstGroup() {
    return getReport().groups().get(0);
  }

  int computeExitCode(FailOn... failOn) {
    finishNight();
    return ReportVerdict.judgeReport(getReport(), List.of(failOn)).getExitCode();
  }
}
