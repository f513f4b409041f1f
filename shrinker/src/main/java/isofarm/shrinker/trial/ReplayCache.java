package isofarm.shrinker.trial;

import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.StepWeight;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The recent replays of short schedules on one build. It stores replies and no verdicts, so every
 * oracle can use them, and a search that is abandoned leaves it valid. The sightings of one bug
 * converge on the same few schedules, whose experiments then cost nothing. No claim uses the cache.
 * Thread-safe.
 */
public final class ReplayCache {
  /** About 100 bytes each, and the experiments of a few hundred classifications. */
  private static final int MAXIMUM_STEP_COUNT = 250_000;

  /** Exceeds the sightings that wait in the triage queue of one worker. */
  private static final int MAXIMUM_FAILING_COUNT = 10_000;

  /** Only the first fresh replay must have the sandbox seed of its schedule. */
  private record Key(long actionHash, ReplayMode mode, OptionalInt seed) {
    Key(Schedule schedule, ReplayMode mode) {
      this(
          schedule.hashActions(),
          mode,
          mode == ReplayMode.FRESH
              ? SandboxSteps.findSeed(schedule.getSteps())
              : OptionalInt.empty());
    }
  }

  /** In the order of their last use. */
  private final Map<Key, List<Replay>> replaysByKey = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Long, ReplayMode> failingModesByHash = new LinkedHashMap<>();
  private long stepCount;

  /** Returns the replay of {@code schedule} that has {@code index} earlier ones. */
  synchronized Optional<Replay> findReplay(Schedule schedule, ReplayMode mode, int index) {
    List<Replay> replays = replaysByKey.getOrDefault(new Key(schedule, mode), List.of());
    return index < replays.size() ? Optional.of(replays.get(index)) : Optional.empty();
  }

  /** A sandboxed replay is fresh in either mode, so a classification can reuse a reduction's. */
  synchronized void addReplay(Schedule schedule, ReplayMode mode, Replay replay) {
    Key key = new Key(schedule, mode);
    Key freshKey = new Key(schedule, ReplayMode.FRESH);
    if (mode == ReplayMode.ACCELERATED
        && Neighborhood.hasMembers(schedule)
        && countReplays(freshKey) == countReplays(key)) {
      addReplay(freshKey, replay);
    }
    addReplay(key, replay);
  }

  private int countReplays(Key key) {
    return replaysByKey.getOrDefault(key, List.of()).size();
  }

  private void addReplay(Key key, Replay replay) {
    replaysByKey
        .computeIfAbsent(key, unused -> new ArrayList<>(1))
        .add(
            new Replay(
                // The executor's list has room for 1,024 steps, however few it holds.
                List.copyOf(replay.steps()),
                replay.sourceIndexes(),
                replay.firstDivergentStep(),
                replay.failures(),
                replay.isComplete(),
                "",
                replay.repetitions()));
    stepCount += countSteps(replay);
    Iterator<List<Replay>> oldestFirst = replaysByKey.values().iterator();
    while (stepCount > MAXIMUM_STEP_COUNT) {
      stepCount -= oldestFirst.next().stream().mapToLong(ReplayCache::countSteps).sum();
      oldestFirst.remove();
    }
  }

  private static long countSteps(Replay replay) {
    return 1
        + replay.listTraces().stream()
            .mapToLong(trace -> StepWeight.weighSteps(trace.replay().steps()))
            .sum();
  }

  /** Records that {@code schedule} fails in {@code mode}, so that a later job can start from it. */
  public synchronized void putFailingMode(Schedule schedule, ReplayMode mode) {
    failingModesByHash.put(schedule.hashActions(), mode);
    if (failingModesByHash.size() > MAXIMUM_FAILING_COUNT) {
      failingModesByHash.remove(failingModesByHash.keySet().iterator().next());
    }
  }

  public synchronized Optional<ReplayMode> findFailingMode(Schedule schedule) {
    return Optional.ofNullable(failingModesByHash.get(schedule.hashActions()));
  }
}
