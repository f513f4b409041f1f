package isofarm.shrinker.publication;

import isofarm.history.finding.Counterexample;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.ShrinkProgress;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.ScheduleOrder;
import isofarm.shrinker.trial.ReplayCost;
import org.jspecify.annotations.Nullable;

/** Tells a {@link ShrinkListener} of a job's stages, cost and checkpoints. */
public final class ProgressTracker {
  private final ShrinkListener listener;
  private ShrinkProgress.Stage stage = ShrinkProgress.Stage.REDUCING;
  private @Nullable Counterexample smallest;
  private int operationCount;

  public ProgressTracker(ShrinkListener listener) {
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

  /** Reports {@code recording}, which must come from a fresh instance, if it is the smallest. */
  public void saveCheckpoint(Recording recording) {
    Counterexample checkpoint = recording.toCounterexample();
    if (recordStored(checkpoint)) {
      listener.acceptCheckpoint(checkpoint);
    }
  }

  public void reportCost(ReplayCost cost) {
    listener.acceptProgress(new ShrinkProgress(stage, operationCount, cost));
  }
}
