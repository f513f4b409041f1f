package isofarm.shrinker.publication;

import isofarm.history.finding.Counterexample;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.ShrinkProgress;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.ScheduleOrder;
import isofarm.shrinker.trial.Neighborhood;
import isofarm.shrinker.trial.ReplayCost;
import isofarm.shrinker.trial.SnapshotGuard;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells a {@link ShrinkListener} of a job's stages, cost and checkpoints. */
public final class ProgressTracker {
  /** Bounds the checkpoints of a shrink by the logarithm of its history's length. */
  private static final double CHECKPOINT_RATIO = 0.5;

  private final ShrinkListener listener;
  private final SnapshotGuard snapshots;
  private ShrinkProgress.Stage stage = ShrinkProgress.Stage.REDUCING;
  private @Nullable Counterexample smallest;
  private @Nullable Counterexample latestCheckpoint;
  private int operationCount;

  /** The steps of the last schedule that {@link #offerFirstAttemptCheckpoint} passed on. */
  private int offeredStepCount = Integer.MAX_VALUE;

  public ProgressTracker(ShrinkListener listener, SnapshotGuard snapshots) {
    this.snapshots = snapshots;
    this.listener = listener;
  }

  public void enterStage(ShrinkProgress.Stage newStage) {
    stage = newStage;
  }

  /** Records a schedule that is already stored, and returns whether it is the smallest so far. */
  public boolean recordStored(Counterexample stored) {
    if (smallest != null && !ScheduleOrder.isSmaller(stored.steps(), smallest.steps())) {
      return false;
    }
    smallest = stored;
    operationCount = stored.countOperations();
    return true;
  }

  /**
   * Reports {@code recording} if it is the smallest. It must come from a fresh instance, and its
   * schedule must have failed before, unless it is exact or a removal that has had a whole label
   * series.
   */
  void saveCheckpoint(Recording recording) throws InterruptedException {
    snapshots.checkRecording(recording);
    Counterexample checkpoint = recording.toCounterexample();
    if (recordStored(checkpoint)) {
      latestCheckpoint = checkpoint;
      listener.acceptCheckpoint(checkpoint);
    }
  }

  /** Returns the last checkpoint that the listener has received. */
  public Optional<Counterexample> findLatestCheckpoint() {
    return Optional.ofNullable(latestCheckpoint);
  }

  /**
   * Reports {@code gain}, which has failed once, as a checkpoint if a further fresh replay fails
   * too. That replay is spent only on a schedule that is clearly shorter than the stored one.
   */
  public void offerCheckpoint(SearchContext context, Recording gain) throws InterruptedException {
    if (smallest == null
        || gain.schedule().countSteps() <= CHECKPOINT_RATIO * smallest.steps().size()) {
      Optional<Recording> verified = context.verifyRecording(gain);
      if (verified.isPresent()) {
        saveCheckpoint(verified.get());
      }
    }
  }

  /**
   * Like {@link #offerCheckpoint}, for a reduction with faults. After a miss too, the next fresh
   * replay is spent only on a clearly shorter {@code gain}.
   */
  public void offerFirstAttemptCheckpoint(SearchContext context, Recording gain)
      throws InterruptedException {
    int stepCount = gain.schedule().countSteps();
    if (listener.storesCheckpoints()
        && stepCount <= CHECKPOINT_RATIO * offeredStepCount
        && snapshots.isCheckAffordable()) {
      offeredStepCount = stepCount;
      if (Neighborhood.hasMembers(gain.schedule())) {
        saveCheckpoint(gain); // Every sandboxed replay is fresh and exact.
      } else {
        offerCheckpoint(context, gain);
      }
    }
  }

  public void reportReduction(Recording gain) {
    listener.acceptReduction(gain.toCounterexample());
  }

  public void reportReducedFinding(Counterexample reduced) {
    listener.acceptReducedFinding(reduced);
  }

  public void reportCost(ReplayCost cost) {
    listener.acceptProgress(new ShrinkProgress(stage, operationCount, cost));
  }
}
