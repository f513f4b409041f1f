package isofarm.search.strategy;

import isofarm.history.step.Request;
import isofarm.search.swarm.SeededRandom;
import java.util.List;

/** A random walk: every runnable task is equally likely to be next. */
public final class UniformStrategy implements Strategy {
  private final SeededRandom random;

  public UniformStrategy(SeededRandom random) {
    this.random = random;
  }

  @Override
  public void admitTask(Task task) {
    task.setPriority(random.drawFraction());
  }

  @Override
  public void updatePriorities(Task task, Request completed, List<? extends Task> tasks) {
    tasks.forEach(this::admitTask);
  }
}
