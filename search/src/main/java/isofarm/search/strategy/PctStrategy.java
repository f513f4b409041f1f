package isofarm.search.strategy;

import isofarm.history.step.Request;
import isofarm.search.swarm.SeededRandom;
import java.util.Arrays;
import java.util.List;

/**
 * PCT (Burckhardt et al., ASPLOS 2010): random priorities, and d - 1 change points at which the
 * running thread drops below all initial priorities. It finds a bug of depth d among n threads and
 * k steps with probability at least 1/(n k^(d-1)), so it is effective only for small k.
 */
public final class PctStrategy implements Strategy {
  private final SeededRandom random;
  private final boolean inheritsPriority;
  private final int[] changePoints;
  private int changeCount;
  private int stepCount;

  /** The priority of the task that finished last, or NaN once another has inherited it. */
  private double vacatedPriority = Double.NaN;

  /**
   * Creates the strategy for a stage of about {@code stepBound} steps.
   *
   * @param inheritsPriority whether a thread is a session that runs one program after another,
   *     instead of one program
   */
  public PctStrategy(SeededRandom random, int depth, int stepBound, boolean inheritsPriority) {
    this.random = random;
    this.inheritsPriority = inheritsPriority;
    changePoints = new int[depth - 1];
    Arrays.setAll(changePoints, index -> random.drawInteger(1, stepBound));
    Arrays.sort(changePoints);
  }

  @Override
  public void admitTask(Task task) {
    task.setPriority(Double.isNaN(vacatedPriority) ? 1 + random.drawFraction() : vacatedPriority);
    vacatedPriority = Double.NaN;
  }

  @Override
  public void updatePriorities(Task task, Request completed, List<? extends Task> tasks) {
    stepCount++;
    while (changeCount < changePoints.length && changePoints[changeCount] <= stepCount) {
      task.setPriority(random.drawFraction());
      changeCount++;
    }
    if (inheritsPriority && task.countRemainingStatements() == 0) {
      vacatedPriority = task.getPriority();
    }
  }
}
