package isofarm.search.strategy;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A selectively uniform random walk (Zhao et al., ASPLOS 2025). The selected events are each
 * transaction's start and end, which decide visibility, and all their interleavings are equally
 * likely. Instead of weighting threads by their remaining events, each event gets a uniform time,
 * which gives the same distribution. The other statements fall at random times in between.
 */
public final class SurwStrategy implements Strategy {
  private final SeededRandom random;
  private final Map<Task, Double> endTimes = new HashMap<>();
  private double currentTime;

  public SurwStrategy(SeededRandom random) {
    this.random = random;
  }

  @Override
  public void admitTask(Task task) {
    double first = currentTime + random.drawFraction();
    double second = currentTime + random.drawFraction();
    task.setPriority(-Math.min(first, second));
    endTimes.put(task, Math.max(first, second));
  }

  @Override
  public void updatePriorities(Task task, Request completed, List<? extends Task> tasks) {
    double time = -task.getPriority();
    currentTime = Math.max(currentTime, time);
    double endTime = endTimes.getOrDefault(task, time);
    int operationCount = task.countRemainingStatements() - 1;
    if (operationCount < 0) {
      endTimes.remove(task);
    } else if (operationCount == 0) {
      task.setPriority(-endTime);
    } else if (completed.verb() != Verb.BEGIN) {
      // The minimum of operationCount uniform times.
      double fraction = 1 - StrictMath.pow(random.drawFraction(), 1.0 / operationCount);
      task.setPriority(-(time + fraction * (endTime - time)));
    }
  }
}
