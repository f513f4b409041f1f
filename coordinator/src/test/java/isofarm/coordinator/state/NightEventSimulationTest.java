package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.report.CampaignReport;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.Label;
import isofarm.report.ci.ReportVerdict;
import isofarm.verdict.FailOn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random nights with one event each. The expected exit codes follow from the bugs of each build and
 * from the events, and never from a report.
 */
class NightEventSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("isofarm.nightSeeds", 300);
  private static final int NIGHT_COUNT = 10;
  private static final int BUG_COUNT = 3;
  private static final int VARIANT_COUNT = 2;
  private static final int SCAN_BUG = 0;

  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;
  private final Map<String, Trigger> triggersByFindingId = new LinkedHashMap<>();
  private final Map<String, Build> buildsByCampaignId = new HashMap<>();
  private final List<String> trace = new ArrayList<>();
  private Random random;
  private Build build;
  private String overlappingId;

  /** Whether each finding of the current night gets a case. */
  private boolean isDrained;

  /** The bugs that a finished night has reported, and that no retest has shown absent since. */
  private final Set<Integer> reportedBugs = new TreeSet<>();

  /** The bugs that the user has muted, and that no retest has shown absent since. */
  private final Set<Integer> mutedBugs = new TreeSet<>();

  /** The build of the last muting, until another build is tested. */
  private Build mutedBuild;

  /** The builds that may be the next baseline; empty before the first finished night. */
  private final Set<Build> baselineBuilds = new HashSet<>();

  /** The bugs that some build has lacked since the oldest of {@link #baselineBuilds}. */
  private final Set<Integer> absentBugs = new TreeSet<>();

  /** The findings that have a case. */
  private final Set<String> caseIds = new HashSet<>();

  /** The triggers with a reduced finding, and those of them that a finished night has reported. */
  private final Set<Trigger> reducedTriggers = new HashSet<>();

  private final Set<Trigger> reportedTriggers = new HashSet<>();
  private final Set<Build> reportedBuilds = new HashSet<>();

  /** The bugs with a deleted finding, which may have been their only report. */
  private final Set<Integer> deletedBugs = new TreeSet<>();

  /** Whether every build answers BUILD alike, so that only its files identify it. */
  private boolean hasConstantReply;

  private enum Event {
    NONE,
    CANCELLATION,
    OVERLAP,
    LATE_UPLOAD,
    DELETION,
    MUTING,
    CHANGED_SETTINGS,
    FAILED_BASELINE_START
  }

  private record Trigger(int bug, int variant) {}

  private record Build(String name, String bundleHash, Set<Integer> bugs) {}

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noEventHidesABugOrFailsACorrectBuild(int seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    boolean hasBundles = random.nextInt(3) > 0;
    hasConstantReply = seed % 2 == 1;
    for (int night = 0; night < NIGHT_COUNT; night++) {
      if (build == null || random.nextInt(3) > 0) {
        build = new Build("build-" + night, hasBundles ? farm.createHash() : null, drawBugs());
      }
      isDrained = random.nextBoolean();
      runNight(Event.values()[random.nextInt(Event.values().length)]);
    }
  }

  private Set<Integer> drawBugs() {
    return IntStream.range(0, BUG_COUNT)
        .filter(bug -> (build != null && build.bugs().contains(bug)) != (random.nextInt(3) == 0))
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void runNight(Event event) {
    startNight(event);
    while (!nights.listRetests().isEmpty()) {
      Task.Retest task = nights.listRetests().get(0);
      Trigger trigger = triggersByFindingId.get(task.findingId());
      boolean fails = build.bugs().contains(trigger.bug());
      nights.reportVerdict(
          task,
          fails ? Verdict.REPRODUCED : Verdict.ABSENT,
          fails && task.uploadsReproduction() ? addFinding(trigger, true) : null);
      if (!fails) {
        reportedBugs.remove(trigger.bug());
        mutedBugs.remove(trigger.bug());
      }
    }
    for (int bug : build.bugs()) {
      boolean isReachable = event != Event.CHANGED_SETTINGS || bug != SCAN_BUG;
      for (int remaining = isReachable ? random.nextInt(3) : 0; remaining > 0; remaining--) {
        addFinding(new Trigger(bug, random.nextInt(VARIANT_COUNT)), false);
      }
    }
    while (!nights.listBackdateTasks().isEmpty()) {
      compareBuilds(nights.listBackdateTasks().get(0), event != Event.FAILED_BASELINE_START);
    }
    farm.advanceSeconds(3);
    endNight(event);
  }

  private void startNight(Event event) {
    nights.campaign =
        nights.campaign.withSearch(
            nights
                .campaign
                .search()
                .withDisabledFeatures(
                    event == Event.CHANGED_SETTINGS ? List.of("scan") : List.of()));
    nights.startCampaign(build.bundleHash());
    nights.build = hasConstantReply ? "constant" : build.name();
    nights.programDigest = build.bundleHash() == null ? build.name() : null;
    IntStream.range(0, BUG_COUNT)
        .filter(bug -> !build.bugs().contains(bug))
        .forEach(absentBugs::add);
    nights.recordSeed(0, Map.of());
    buildsByCampaignId.put(nights.campaignId, build);
    mutedBuild = build.equals(mutedBuild) ? build : null;
    trace.add("\n%s %s %s %s".formatted(nights.campaignId, build.name(), build.bugs(), event));
  }

  private void endNight(Event event) {
    Set<Build> earlierBaselineBuilds = Set.copyOf(baselineBuilds);
    Set<Integer> earlierAbsentBugs = Set.copyOf(absentBugs);
    if (event == Event.CANCELLATION) {
      farm.cancelCampaign(nights.campaignId);
      assertExitCode(List.of(1, 3), FailOn.ANY);
    } else if (event != Event.OVERLAP) {
      nights.finishNight();
      checkFinishedNight(isDrained && event != Event.FAILED_BASELINE_START);
    }
    // CI cancels a superseded job.
    if (overlappingId != null) {
      farm.cancelCampaign(overlappingId);
    }
    overlappingId = event == Event.OVERLAP ? nights.campaignId : null;
    if (event == Event.LATE_UPLOAD) {
      uploadLateFindings();
      if (!earlierBaselineBuilds.isEmpty() && !build.bugs().isEmpty()) {
        if (!earlierBaselineBuilds.contains(build)
            && !mutedBugs.containsAll(
                build.bugs().stream().filter(bug -> !hasCase(bug)).toList())) {
          baselineBuilds.clear();
        }
        baselineBuilds.addAll(earlierBaselineBuilds);
        absentBugs.addAll(earlierAbsentBugs);
      }
    } else if (event == Event.DELETION && !triggersByFindingId.isEmpty()) {
      String id =
          List.copyOf(triggersByFindingId.keySet()).get(random.nextInt(triggersByFindingId.size()));
      farm.deleteFinding(id);
      int bug = triggersByFindingId.remove(id).bug();
      deletedBugs.add(bug);
      // Nothing links a later finding to a muted provisional group that has lost all of its own.
      if (!caseIds.remove(id) && !listSightedBugs().contains(bug) && build.bugs().contains(bug)) {
        mutedBuild = null;
      }
      trace.add("deleted " + id);
    } else if (event == Event.MUTING) {
      nights
          .getReport()
          .groups()
          .forEach(group -> nights.editGroup(group.id(), new GroupEdit.Mute(true)));
      mutedBugs.addAll(listSightedBugs());
      // A muted group needs no comparison, so this night is the next baseline.
      baselineBuilds.clear();
      absentBugs.clear();
      baselineBuilds.add(build);
      mutedBuild = build;
    }
  }

  private void uploadLateFindings() {
    farm.advanceSeconds(1);
    build.bugs().forEach(bug -> uploadFinding(new Trigger(bug, 0), false));
    farm.advanceSeconds(1);
    farm.apply(
        new Command.ChangePhase(
            nights.campaignId, CampaignState.DRAINING, CampaignState.FINISHED, null, null),
        Boolean.class);
  }

  /** Returns the bugs of the build that have a finding. */
  private Set<Integer> listSightedBugs() {
    return triggersByFindingId.values().stream()
        .map(Trigger::bug)
        .filter(build.bugs()::contains)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void checkFinishedNight(boolean isCompared) {
    Set<Integer> sightedBugs = listSightedBugs();
    Set<Integer> unmutedBugs = new TreeSet<>(sightedBugs);
    unmutedBugs.removeAll(mutedBugs);
    if (!unmutedBugs.isEmpty()) {
      assertExitCode(List.of(1), FailOn.ANY);
    } else if (sightedBugs.isEmpty() || mutedBuild != null) {
      assertExitCode(List.of(0), FailOn.values());
    }
    boolean isNewBuild = reportedBuilds.add(build);
    boolean hasNewVariant =
        reportedTriggers.addAll(
            reducedTriggers.stream().filter(each -> build.bugs().contains(each.bug())).toList());
    boolean mayHaveAddedVariant = isNewBuild && hasNewVariant && build.bundleHash() == null;
    if (!reportedBugs.containsAll(unmutedBugs)) {
      assertExitCode(List.of(1), FailOn.NEW, FailOn.REGRESSED);
    } else if (reportedBugs.containsAll(sightedBugs)
        && Collections.disjoint(sightedBugs, deletedBugs)) {
      assertExitCode(
          mayHaveAddedVariant ? List.of(0, 3) : List.of(0), FailOn.NEW, FailOn.REGRESSED);
    }
    reportedBugs.addAll(sightedBugs);
    checkIntroducedBugs(sightedBugs, unmutedBugs, isCompared);
  }

  private void checkIntroducedBugs(
      Set<Integer> sightedBugs, Set<Integer> unmutedBugs, boolean isCompared) {
    List<Integer> addedBugs =
        unmutedBugs.stream()
            .filter(bug -> baselineBuilds.stream().noneMatch(each -> each.bugs().contains(bug)))
            .toList();
    if (baselineBuilds.isEmpty() || build.bundleHash() == null) {
      if (!unmutedBugs.isEmpty()) {
        assertExitCode(List.of(3), FailOn.INTRODUCED);
      }
    } else if (!addedBugs.isEmpty()) {
      assertExitCode(isCompared ? List.of(1) : List.of(1, 3), FailOn.INTRODUCED);
    } else if (isCompared
        && Collections.disjoint(sightedBugs, absentBugs)
        && baselineBuilds.stream().allMatch(each -> each.bugs().containsAll(sightedBugs))) {
      assertExitCode(List.of(0), FailOn.INTRODUCED);
    }
    if (baselineBuilds.isEmpty() || isCompared || sightedBugs.isEmpty()) {
      baselineBuilds.clear();
      absentBugs.clear();
      baselineBuilds.add(build);
    } else if (unmutedBugs.stream().allMatch(this::hasCase)
        && (!isDrained || absentBugs.containsAll(addedBugs))) {
      // A drained night without a comparison had a failed start of the baseline. Only an earlier
      // absence then decides an added bug.
      baselineBuilds.add(build);
    }
  }

  private boolean hasCase(int bug) {
    return caseIds.stream().anyMatch(id -> triggersByFindingId.get(id).bug() == bug);
  }

  private void compareBuilds(Task.Backdate task, boolean otherBuildsStart) {
    int bug = triggersByFindingId.get(task.findingId()).bug();
    String firstBadId = task.campaignId();
    String lastGoodId = null;
    for (String id : otherBuildsStart ? task.earlierCampaignIds() : List.<String>of()) {
      if (!hasBug(id, bug)) {
        lastGoodId = id;
        break;
      }
      firstBadId = id;
    }
    BaselineResult baseline = null;
    if (task.baselineId() != null) {
      Verdict verdict = hasBug(task.baselineId(), bug) ? Verdict.REPRODUCED : Verdict.ABSENT;
      baseline = new BaselineResult("", otherBuildsStart ? verdict : Verdict.UNUSABLE, "", null);
    }
    farm.runTask(
        task, new Outcome.Plain(new TaskResult.Backdated(lastGoodId, firstBadId, baseline)));
  }

  private boolean hasBug(String campaignId, int bug) {
    return buildsByCampaignId.get(campaignId).bugs().contains(bug);
  }

  /** Uploads a finding, and leaves it unclassified, reduced or published. */
  private String addFinding(Trigger trigger, boolean isReproduction) {
    String id = uploadFinding(trigger, isReproduction);
    Cause cause = FarmDriver.createCause("bug" + trigger.bug(), "variant" + trigger.variant());
    int stageCount = isDrained ? 2 : random.nextInt(3);
    if (stageCount >= 1) {
      nights.reduceFinding(id, cause);
      reducedTriggers.add(trigger);
      trace.add("reduced");
    }
    if (stageCount == 2) {
      nights.publishFinding(id, farm.createCase(4, Label.CONFIRMED, cause));
      caseIds.add(id);
      trace.add("published");
    }
    return id;
  }

  private String uploadFinding(Trigger trigger, boolean isReproduction) {
    farm.anomaly = "anomaly" + trigger.bug();
    Fingerprint fingerprint =
        isReproduction
            ? new Fingerprint("retest " + farm.anomaly, List.of(Fingerprint.SAME_REPLIES))
            : new Fingerprint(farm.anomaly, List.of());
    String id = farm.addFinding(nights.campaignId, fingerprint, null, null);
    triggersByFindingId.put(id, trigger);
    trace.add("\n  %s %s variant%d".formatted(id, fingerprint.key(), trigger.variant()));
    return id;
  }

  private void assertExitCode(List<Integer> expected, FailOn... failOn) {
    CampaignReport report = nights.getReport();
    assertThat(ReportVerdict.judgeReport(report, List.of(failOn)).getExitCode())
        .as(
            () ->
                "exit code with %s and the groups %s after %s"
                    .formatted(
                        List.of(failOn),
                        report.groups().stream()
                            .map(
                                group ->
                                    group.id()
                                        + " "
                                        + group.title()
                                        + " "
                                        + group.status()
                                        + (group.muted() ? " muted" : ""))
                            .toList(),
                        String.join(" ", trace)))
        .isIn(expected);
  }
}
