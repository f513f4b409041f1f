package isofarm.search.strategy;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import java.util.List;

/**
 * One random priority per transaction, with demotions of exponential length. A demoted transaction
 * stays open while whole transactions run inside it, which a random walk rarely achieves.
 */
public final class DemotionStrategy implements Strategy {
  private static final List<Integer> DEMOTION_PERCENTS = List.of(20, 35, 50);
  private static final List<Integer> MEAN_DEMOTION_STEPS = List.of(4, 10, 25);

  private final SeededRandom random;
  private final int demotionPercent;
  private final int meanDemotionSteps;

  public DemotionStrategy(SeededRandom random) {
    this.random = random;
    demotionPercent = random.drawElement(DEMOTION_PERCENTS);
    meanDemotionSteps = random.drawElement(MEAN_DEMOTION_STEPS);
  }

  @Override
  public void admitTask(Task task) {
    task.setPriority(random.drawFraction());
  }

  @Override
  public void updatePriorities(Task task, Request completed, List<? extends Task> tasks) {
    // Many targets take the snapshot at the first operation, so an idle BEGIN matters less.
    if (random.drawChance(completed.verb() == Verb.BEGIN ? demotionPercent / 3 : demotionPercent)) {
      task.suspendTask(1 + (int) random.drawExponential(meanDemotionSteps));
    }
  }
}
