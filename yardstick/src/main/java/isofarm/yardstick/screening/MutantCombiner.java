package isofarm.yardstick.screening;

import static java.util.stream.Collectors.joining;

import isofarm.base.InconclusiveException;
import isofarm.yardstick.catalog.Build;
import isofarm.yardstick.catalog.BuildReplayer;
import isofarm.yardstick.catalog.CampaignOptions;
import isofarm.yardstick.catalog.ScreenedMutant;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Combines mutants that are distinct bugs, and that stay observable when all of them are on. */
public final class MutantCombiner {
  /** The schedules that are replayed to test a property of a combination. */
  private static final int SAMPLE_SIZE = 40;

  /** An early choice can exclude most other mutants, so the selection starts again elsewhere. */
  private static final int ATTEMPT_COUNT = 4;

  private MutantCombiner() {}

  /**
   * Returns up to {@code bugCount} of {@code candidates}. Each prefix is a valid combination too.
   */
  public static List<String> combineMutants(List<ScreenedMutant> candidates, int bugCount)
      throws IOException {
    List<ScreenedMutant> largest = List.of();
    var rotated = new ArrayList<>(candidates);
    for (int attempt = 0; attempt < ATTEMPT_COUNT && largest.size() < bugCount; attempt++) {
      List<ScreenedMutant> selected = selectGreedily(rotated, bugCount);
      largest = selected.size() > largest.size() ? selected : largest;
      Collections.rotate(rotated, candidates.size() / ATTEMPT_COUNT);
    }
    return largest.stream().map(ScreenedMutant::name).toList();
  }

  /** Gives up after {@code bugCount} interactions, since each costs a process start to detect. */
  private static List<ScreenedMutant> selectGreedily(List<ScreenedMutant> candidates, int bugCount)
      throws IOException {
    List<ScreenedMutant> selected = List.of();
    int interactionCount = 0;
    for (ScreenedMutant candidate : candidates) {
      List<ScreenedMutant> extended =
          Stream.concat(selected.stream(), Stream.of(candidate)).toList();
      if (selected.size() < bugCount && interactionCount < bugCount && areDistinct(extended)) {
        if (selected.isEmpty() || areIndependent(extended)) {
          selected = extended;
        } else {
          interactionCount++;
        }
      }
    }
    return selected;
  }

  /**
   * Requires that a third of each mutant's failing schedules fail with no other mutant. Error
   * replies are easy to tell apart by their text, so only one mutant may have them.
   */
  static boolean areDistinct(List<ScreenedMutant> mutants) {
    return mutants.stream().filter(ScreenedMutant::hasErrorReplies).count() <= 1
        && mutants.stream()
            .allMatch(
                mutant ->
                    3 * findExclusiveSeeds(mutant, mutants).cardinality()
                        >= mutant.failingSeeds().cardinality());
  }

  /**
   * One mutant can make another's code unreachable, and two can break what neither breaks alone. So
   * the combination must fail half of each one's exclusive schedules, and pass nine tenths of those
   * that all of them pass.
   */
  private static boolean areIndependent(List<ScreenedMutant> mutants) throws IOException {
    Build build = Build.parseName(mutants.stream().map(ScreenedMutant::name).collect(joining("+")));
    var passingSeeds = new BitSet();
    passingSeeds.set(0, RandomSchedules.COUNT);
    mutants.forEach(mutant -> passingSeeds.andNot(mutant.failingSeeds()));
    try (var replayer = new BuildReplayer(new CampaignOptions())) {
      return measureFailureRate(replayer, build, passingSeeds) <= 0.1
          && mutants.stream()
              .allMatch(
                  mutant ->
                      measureFailureRate(replayer, build, findExclusiveSeeds(mutant, mutants))
                          >= 0.5);
    } catch (InconclusiveException startFailure) {
      // Two mutants of one instruction cannot be applied together.
      return false;
    }
  }

  private static double measureFailureRate(BuildReplayer replayer, Build build, BitSet seeds) {
    return seeds.stream()
        .limit(SAMPLE_SIZE)
        .map(seed -> MutantScreening.failsSeed(replayer, build, seed) ? 1 : 0)
        .average()
        .orElse(0);
  }

  private static BitSet findExclusiveSeeds(ScreenedMutant mutant, List<ScreenedMutant> mutants) {
    var seeds = (BitSet) mutant.failingSeeds().clone();
    mutants.stream()
        .filter(other -> !other.equals(mutant))
        .forEach(other -> seeds.andNot(other.failingSeeds()));
    return seeds;
  }
}
