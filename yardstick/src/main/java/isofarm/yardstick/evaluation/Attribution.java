package isofarm.yardstick.evaluation;

import isofarm.yardstick.catalog.Build;
import isofarm.yardstick.catalog.BuildReplayer;
import isofarm.yardstick.catalog.Catalog;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds out which of a build's bugs a schedule shows, by replaying it with subsets of them on.
 *
 * @param failsOnce replays the schedule once with the given bugs on, and returns whether it failed
 */
record Attribution(Predicate<List<String>> failsOnce) {
  /** Misses a schedule that needs two coin tosses with probability 0.75^16 = 1%. */
  private static final int COIN_TOSS_REPLAY_COUNT = 16;

  static Attribution forProbe(Probe probe, Build build, BuildReplayer replayer) {
    return new Attribution(bugNames -> probe.reproducesOn(build.withBugs(bugNames), replayer));
  }

  /**
   * Returns the bugs that explain the schedule. There are several if each one suffices, or if they
   * only fail together, and none if it does not reproduce. A bug that fails half the time explains
   * only a schedule that the others do not.
   */
  List<String> findExplanation(List<String> bugNames) {
    if (bugNames.size() <= 1) {
      return bugNames;
    }
    List<String> reliable = bugNames.stream().filter(name -> !Catalog.isCoinToss(name)).toList();
    List<String> sufficient = reliable.parallelStream().filter(this::isSufficient).toList();
    if (!sufficient.isEmpty()) {
      return sufficient.size() == 1 ? sufficient : findNecessaryBugs(sufficient, reliable);
    }
    return failsUsually(reliable)
        ? findNecessaryBugs(reliable, reliable)
        : bugNames.stream().filter(Catalog::isCoinToss).filter(this::isSufficient).toList();
  }

  /** Returns whether the schedule fails with only {@code bugName} on. */
  boolean isSufficient(String bugName) {
    return Catalog.isCoinToss(bugName)
        ? Collections.nCopies(COIN_TOSS_REPLAY_COUNT, List.of(bugName)).stream().anyMatch(failsOnce)
        : failsUsually(List.of(bugName));
  }

  /** Returns the candidates without which {@code bugNames} pass, or all if there is none. */
  private List<String> findNecessaryBugs(List<String> candidates, List<String> bugNames) {
    List<String> necessary =
        candidates.parallelStream()
            .filter(
                candidate ->
                    !failsUsually(
                        bugNames.stream().filter(name -> !name.equals(candidate)).toList()))
            .toList();
    return necessary.isEmpty() ? candidates : necessary;
  }

  /** Takes the majority of three replays, because an engine's timer can change a single one. */
  private boolean failsUsually(List<String> bugNames) {
    boolean isFirstHit = failsOnce.test(bugNames);
    return failsOnce.test(bugNames) == isFirstHit ? isFirstHit : failsOnce.test(bugNames);
  }
}
