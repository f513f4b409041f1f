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
import isofarm.coordinator.command.Timeouts;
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
import java.util.List;
import java.util.Map;

/** Runs successive campaigns of one name on a {@link FarmDriver}. */
final class NightDriver {
  static final ReplayCounts HIT = new ReplayCounts(1, 1);
  static final ReplayCounts NO_HIT = new ReplayCounts(20, 0);

  final FarmDriver farm;
  String campaignId;
  String webhook;
  String build = "build-1";
  String programDigest;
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
    farm.machine
        .readState(view -> view.getScheduling(Timeouts.DEFAULT).planStarts())
        .forEach(start -> farm.apply(start, Boolean.class));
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
            counts,
            new RunEvidence(counts, List.of(), Map.of()));
    farm.apply(
        new Command.RecordOffline(
            campaignId,
            "worker",
            sequenceNumber,
            1,
            new Outcome.Seed(build, statistics, sightingCounts, false, 0, false, programDigest)),
        ResultStatus.class);
  }

  /** Has no effect on a campaign that has already ended. */
  void endCampaign() {
    farm.apply(
        new Command.ChangePhase(
            campaignId, CampaignState.FUZZING, CampaignState.FINISHED, null, null),
        Boolean.class);
  }

  /** Returns the unfinished retests, in the order of their findings' acknowledgement. */
  List<Task.Retest> listRetests() {
    return farm.machine.readState(
        view -> {
          List<String> order =
              view.state.campaigns.stream()
                  .flatMap(campaign -> campaign.findingIds.stream())
                  .toList();
          return RetestRules.listOpenRetests(view.state.getCampaign(campaignId)).stream()
              .sorted(
                  Comparator.comparingInt((Task.Retest task) -> order.indexOf(task.findingId()))
                      .thenComparing(Task.Retest::retained))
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
    return farm.apply(new Command.EditGroup(groupId, edit), Identifier.class).id();
  }

  CampaignReport getReport() {
    return farm.getReport(campaignId);
  }

  List<Task.Backdate> listBackdateTasks() {
    return farm.machine.readState(
        view -> Backdating.listTasks(view.state, view.state.getCampaign(campaignId)));
  }

  void reportBaselineVerdict(Task.Backdate task, Verdict verdict) {
    farm.runTask(
        task,
        new Outcome.Plain(
            new TaskResult.Backdated(
                null,
                campaignId,
                task.baselineId() == null ? null : new BaselineResult("", verdict, "", null))));
    farm.advanceSeconds(3);
  }

  void reportAllRetests(Verdict verdict) {
    listRetests().forEach(task -> reportVerdict(task, verdict, null));
  }

  void reportAllComparisons(Verdict verdict) {
    listBackdateTasks().forEach(task -> reportBaselineVerdict(task, verdict));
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
