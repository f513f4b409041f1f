package isofarm.yardstick.screening;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.yardstick.catalog.Build;
import isofarm.yardstick.catalog.BuildReplayer;
import isofarm.yardstick.catalog.BuildReplayer.CheckedReplay;
import isofarm.yardstick.catalog.CampaignOptions;
import isofarm.yardstick.catalog.ScreenedMutant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Selects the mutants that resemble a real bug: they fail some schedules, and still do work. */
public final class MutantScreening {
  /** A mutant whose replies to this many schedules equal the clean build's counts as equivalent. */
  private static final int EQUIVALENCE_SCHEDULE_COUNT = 400;

  /** Any smoke test finds a mutant that fails more than a third of the schedules. */
  private static final int MAX_FAILURE_COUNT = RandomSchedules.COUNT / 3;

  /** Several times what a clean build needs. A mutant that breaks RESET exceeds it. */
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Build cleanBuild;
  private final List<List<Step>> cleanHistories = new ArrayList<>();

  public MutantScreening(String engine) throws IOException {
    cleanBuild = new Build(engine, List.of());
    try (var replayer = new BuildReplayer(new CampaignOptions())) {
      for (int seed = 0; seed < RandomSchedules.COUNT; seed++) {
        CheckedReplay result = replaySeed(replayer, cleanBuild, seed);
        if (!result.failures().isEmpty()) {
          throw new IllegalStateException(
              "the clean build of " + engine + " fails seed " + seed + ": " + result.failures());
        }
        cleanHistories.add(result.replay().steps());
      }
    }
  }

  /** Of the mutants of one engine that fail the same schedules, keeps the first by name. */
  public static List<ScreenedMutant> removeDuplicates(List<ScreenedMutant> mutants) {
    Set<Map.Entry<String, BitSet>> behaviors = new HashSet<>();
    return mutants.stream()
        .sorted(Comparator.comparing(ScreenedMutant::name))
        .filter(
            mutant ->
                behaviors.add(
                    Map.entry(Build.parseName(mutant.name()).engine(), mutant.failingSeeds())))
        .toList();
  }

  /** Returns empty if the mutant is equivalent, does not start, hangs, or fails too often. */
  public Optional<ScreenedMutant> screenMutant(String name) {
    try (var replayer = new BuildReplayer(new CampaignOptions())) {
      return replayAllSeeds(replayer, name);
    } catch (InconclusiveException | InvalidInputException startFailure) {
      return Optional.empty();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private Optional<ScreenedMutant> replayAllSeeds(BuildReplayer replayer, String name) {
    Build build = cleanBuild.withBugs(List.of(name));
    Instant deadline = Instant.now().plus(TIMEOUT);
    var failingSeeds = new BitSet();
    boolean hasErrorReplies = false;
    boolean hasDiverged = false;
    long commitCount = 0;
    for (int seed = 0; seed < RandomSchedules.COUNT; seed++) {
      CheckedReplay result = replaySeed(replayer, build, seed);
      hasDiverged |= !result.replay().steps().equals(cleanHistories.get(seed));
      commitCount += countCommits(result.replay().steps());
      // The second replay excludes a failure that is due to state from before the RESET.
      if (!result.failures().isEmpty() && failsSeed(replayer, build, seed)) {
        failingSeeds.set(seed);
        hasErrorReplies |= !result.replay().failures().isEmpty();
      }
      if (!result.replay().isComplete()
          || (!hasDiverged && seed >= EQUIVALENCE_SCHEDULE_COUNT)
          || failingSeeds.cardinality() > MAX_FAILURE_COUNT
          || Instant.now().isAfter(deadline)) {
        return Optional.empty();
      }
    }
    long cleanCommitCount = cleanHistories.stream().mapToLong(MutantScreening::countCommits).sum();
    return failingSeeds.isEmpty() || commitCount < cleanCommitCount * 2 / 3
        ? Optional.empty()
        : Optional.of(new ScreenedMutant(name, hasErrorReplies, failingSeeds));
  }

  static boolean failsSeed(BuildReplayer replayer, Build build, int seed) {
    return !replaySeed(replayer, build, seed).failures().isEmpty();
  }

  private static CheckedReplay replaySeed(BuildReplayer replayer, Build build, int seed) {
    return replayer.replaySchedule(build, RandomSchedules.generateSchedule(build.engine(), seed));
  }

  private static long countCommits(List<Step> history) {
    return history.stream()
        .filter(step -> step.hasVerb(Verb.COMMIT) && step.reply().equals(Reply.OK))
        .count();
  }
}
