package isofarm.yardstick.evaluation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import isofarm.yardstick.catalog.Build;
import isofarm.yardstick.catalog.BuildReplayer;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/**
 * Finds the most advanced stage at which some schedule still shows a bug of {@code build}.
 *
 * @param timeout bounds the replays for one bug and one stage, which are in random order
 */
record LossDiagnosis(Build build, BuildReplayer replayer, Duration timeout) {
  /** Enough matches to tell a rare bug from a common one, and to meet its usual causes. */
  private static final int MATCH_LIMIT = 20;

  /**
   * Returns empty if none of the replayed {@code evidence} is explained by {@code bugName} alone.
   */
  Optional<Loss> findLoss(String bugName, List<Evidence> evidence) {
    NavigableMap<Loss.Stage, List<Evidence>> evidenceByStage =
        evidence.stream().collect(groupingBy(Evidence::stage, TreeMap::new, toList()));
    for (List<Evidence> candidates : evidenceByStage.descendingMap().values()) {
      Collections.shuffle(candidates, new Random(0));
      Queue<Evidence> remaining = new ConcurrentLinkedQueue<>(candidates);
      List<Evidence> matches = takeMatches(bugName, remaining);
      if (!matches.isEmpty()) {
        Optional<Evidence> separated =
            matches.stream().filter(match -> hasOwnCause(bugName, match, candidates)).findFirst();
        Evidence example = separated.orElse(matches.get(0));
        return Optional.of(
            new Loss(
                bugName,
                separated.isPresent() ? Loss.Stage.NOT_PUBLISHED : example.stage(),
                "%s in %s replayed of %s; %s %s"
                    .formatted(
                        matches.size(),
                        candidates.size() - remaining.size(),
                        candidates.size(),
                        example.file(),
                        example.outcome())
                    .strip()));
      }
    }
    return Optional.empty();
  }

  /** Removes entries from {@code remaining} on every core, and returns those that show the bug. */
  private List<Evidence> takeMatches(String bugName, Queue<Evidence> remaining) {
    Instant deadline = Instant.now().plus(timeout);
    List<Evidence> matches = new CopyOnWriteArrayList<>();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            unusedCore -> {
              while (matches.size() < MATCH_LIMIT && Instant.now().isBefore(deadline)) {
                Evidence next = remaining.poll();
                if (next == null) {
                  return;
                }
                if (showsOnly(bugName, next)) {
                  matches.add(next);
                }
              }
            });
    return matches;
  }

  /** One replay rejects most schedules, before the full attribution. */
  private boolean showsOnly(String bugName, Evidence evidence) {
    Attribution attribution = createAttribution(evidence);
    return attribution.failsOnce().test(List.of(bugName))
        && attribution.findExplanation(build.bugNames()).equals(List.of(bugName));
  }

  private boolean hasOwnCause(String bugName, Evidence match, List<Evidence> candidates) {
    return match.stage() == Loss.Stage.MERGED
        && !match.cause().isEmpty()
        && candidates.stream()
            .filter(other -> other.cause().equals(match.cause()))
            .limit(MATCH_LIMIT)
            .allMatch(other -> createAttribution(other).isSufficient(bugName));
  }

  private Attribution createAttribution(Evidence evidence) {
    return Attribution.forProbe(evidence.probe().get(), build, replayer);
  }
}
