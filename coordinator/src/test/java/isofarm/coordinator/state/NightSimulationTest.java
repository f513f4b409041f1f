package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.Identifier;
import isofarm.api.report.CampaignReport;
import isofarm.api.work.Task;
import isofarm.api.work.Verdict;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.Label;
import isofarm.report.ci.ReportVerdict;
import isofarm.verdict.FailOn;
import java.util.HashMap;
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

/** Random sequences of builds, with sightings that are missed, left pending or published. */
class NightSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("isofarm.nightSeeds", 100);
  private static final int NIGHT_COUNT = 10;
  private static final int BUG_COUNT = 3;
  private static final int VARIANT_COUNT = 3;

  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;
  private final Map<String, Trigger> triggers = new HashMap<>();
  private final Set<Integer> enabledBugs = new TreeSet<>();
  private final Map<String, Set<Integer>> bugsByCampaignId = new HashMap<>();
  private Random random;

  /** Whether all bugs have one anomaly type, one fingerprint key and one cause key. */
  private boolean areBugsAlike;

  private record Trigger(int bug, int variant) {}

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void nightFailsExactlyIfItsBuildHasBugThatWasEverSighted(int seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    areBugsAlike = random.nextInt(3) == 0;
    boolean hasBundles = random.nextBoolean();
    Set<Integer> previousBugs = Set.of();
    for (int night = 0; night < NIGHT_COUNT; night++) {
      enabledBugs.clear();
      IntStream.range(0, BUG_COUNT).filter(bug -> random.nextInt(5) < 2).forEach(enabledBugs::add);
      runNight(hasBundles ? farm.createHash() : null);

      Set<Integer> sightedBugs =
          triggers.values().stream()
              .map(Trigger::bug)
              .filter(enabledBugs::contains)
              .collect(Collectors.toSet());
      assertExitCode(sightedBugs.isEmpty() ? 0 : 1, FailOn.ANY);
      boolean hasNewBug = !previousBugs.containsAll(sightedBugs);
      if (!areBugsAlike && hasBundles) {
        assertExitCode(hasNewBug ? 1 : 0, FailOn.NEW, FailOn.REGRESSED);
      } else if (!areBugsAlike) {
        // Without the reported build, a waiver can remain undecided.
        assertThat(nights.computeExitCode(FailOn.NEW, FailOn.REGRESSED)).isIn(hasNewBug ? 1 : 0, 3);
      }
      previousBugs = sightedBugs;
    }
  }

  private void runNight(String bundleHash) {
    nights.startNight(bundleHash);
    bugsByCampaignId.put(nights.campaignId, Set.copyOf(enabledBugs));
    while (!nights.listRetests().isEmpty()) {
      Task.Retest task = nights.listRetests().get(0);
      Trigger trigger = triggers.get(task.findingId());
      boolean fails = enabledBugs.contains(trigger.bug());
      nights.reportVerdict(
          task,
          fails ? Verdict.REPRODUCED : Verdict.ABSENT,
          fails && task.uploadsReproduction() ? addFinding(trigger) : null);
    }
    for (int bug : enabledBugs) {
      for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
        addFinding(new Trigger(bug, random.nextInt(VARIANT_COUNT)));
      }
    }
    nights.recordSeed(0, Map.of());
    nights.startDrain();
    nights.reportAllComparisons(
        task ->
            bugsByCampaignId.get(task.definitionId()).contains(triggers.get(task.findingId()).bug())
                ? Verdict.REPRODUCED
                : Verdict.ABSENT);
    nights.finishNight();
  }

  /** Adds a finding, and leaves it unclassified, reduced or published. */
  private String addFinding(Trigger trigger) {
    String key = "bug" + (areBugsAlike ? 0 : trigger.bug());
    Command upload =
        new Command.AddFinding(
            nights.campaignId,
            new Fingerprint(key, List.of()),
            null,
            farm.createSchedule(1000),
            1,
            Samples.createOrigin(1),
            key,
            "signature",
            true,
            "host",
            "",
            null,
            null);
    String id = farm.apply(upload, Identifier.class).id();
    triggers.put(id, trigger);
    Cause cause = FarmDriver.createCause(key, trigger.toString());
    int stageCount = random.nextInt(3);
    if (stageCount >= 1) {
      nights.reduceFinding(id, cause);
    }
    if (stageCount == 2) {
      nights.publishFinding(id, farm.createCase(4, Label.CONFIRMED, cause));
    }
    return id;
  }

  private void assertExitCode(int expected, FailOn... failOn) {
    CampaignReport report = nights.getReport();
    ReportVerdict verdict = ReportVerdict.judgeReport(report, List.of(failOn));
    assertThat(verdict.getExitCode())
        .as(
            "%s with bugs %s and %s: %s",
            nights.campaignId, enabledBugs, List.of(failOn), verdict.reason())
        .isEqualTo(expected);
  }
}
