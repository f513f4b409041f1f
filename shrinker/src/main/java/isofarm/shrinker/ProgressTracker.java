package isofarm.shrinker;

import isofarm.shrinker.ShrinkProgress.Stage;
import isofarm.shrinker.edit.Recording;

/** Assembles {@link ShrinkProgress} from the parts of a shrink. */
final class ProgressTracker {
  private final ShrinkListener listener;
  private Stage stage = Stage.CUTTING;
  private int operationCount;

  ProgressTracker(ShrinkListener listener, int operationCount) {
    this.listener = listener;
    this.operationCount = operationCount;
  }

  void enterStage(Stage newStage) {
    stage = newStage;
  }

  void setCurrent(Recording recording) {
    operationCount = recording.toCounterexample().countOperations();
  }

  void reportCost(ReplayCost cost) {
    listener.acceptProgress(new ShrinkProgress(stage, operationCount, cost));
  }
}
