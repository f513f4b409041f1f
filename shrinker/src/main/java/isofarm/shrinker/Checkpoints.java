package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.edit.Recording;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Verifies gains on fresh instances and reports those that are smaller than all before. */
final class Checkpoints {
  /** Misses one in 256 schedules that fail on half of the instances. */
  private static final int VERIFICATION_ATTEMPTS = 8;

  /** A schedule with more steps than this gets {@link #LONG_VERIFICATION_ATTEMPTS}. */
  private static final int LONG_STEP_COUNT = 20_000;

  private static final int LONG_VERIFICATION_ATTEMPTS = 2;
  private static final int MAXIMUM_RERECORDINGS = 3;

  private final TrialRunner runner;
  private final ConsistencyModel model;
  private final ShrinkListener listener;
  private Counterexample smallest;
  private @Nullable Recording latest;

  /** Only checkpoints smaller than {@code stored} are reported. */
  Checkpoints(
      TrialRunner runner, ConsistencyModel model, ShrinkListener listener, Counterexample stored) {
    this.runner = runner;
    this.model = model;
    this.listener = listener;
    this.smallest = stored;
  }

  /** Returns the last recording that came from a fresh instance. */
  Optional<Recording> findLatest() {
    return Optional.ofNullable(latest);
  }

  /** Stores {@code recording}, which must come from a fresh instance. */
  void saveCheckpoint(Recording recording) {
    latest = recording;
    Counterexample counterexample = recording.toCounterexample();
    if (CounterexampleOrder.isSmaller(counterexample, smallest)) {
      smallest = counterexample;
      listener.acceptCheckpoint(counterexample);
    }
  }

  /** Replays {@code recording} on fresh instances, and saves and returns the first reproduction. */
  Optional<Recording> verifyRecording(Recording recording) throws InterruptedException {
    AnomalyMatcher matcher = new AnomalyMatcher(model, recording, Criterion.OWN_TYPE);
    int attemptLimit =
        recording.schedule().countSteps() > LONG_STEP_COUNT
            ? LONG_VERIFICATION_ATTEMPTS
            : VERIFICATION_ATTEMPTS;
    for (int attempt = 0; attempt < attemptLimit; attempt++) {
      Replay replay = runner.collectReplays(recording.schedule(), ReplayMode.FRESH, 1).get(0);
      Optional<Recording> match = matcher.matchReplay(recording.schedule(), replay);
      if (match.isPresent()) {
        saveCheckpoint(match.get());
        return match;
      }
    }
    return Optional.empty();
  }

  /**
   * Verifies {@code recording} until a replay neither adds nor skips a step, so that a client
   * without the replayer's repairs can run the result.
   */
  Optional<Recording> verifyAndStabilize(Recording recording) throws InterruptedException {
    Recording replayed = recording;
    Optional<Recording> verified = Optional.empty();
    for (int round = 0; round < MAXIMUM_RERECORDINGS; round++) {
      Optional<Recording> next = verifyRecording(replayed);
      if (next.isEmpty()) {
        break;
      }
      verified = next;
      if (next.get().schedule().hasSameRequests(replayed.schedule())) {
        break;
      }
      replayed = next.get();
    }
    return verified;
  }
}
