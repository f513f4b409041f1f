package isofarm.search.proxy;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.strategy.DemotionStrategy;
import isofarm.search.strategy.PosStrategy;
import isofarm.search.strategy.Strategy;
import isofarm.search.strategy.StrategyName;
import isofarm.search.strategy.Task;
import isofarm.search.strategy.UniformStrategy;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.workload.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses among held statements with one of the search strategies that need no lookahead. */
final class ClientScheduler {
  /** A statement is released after this many others at the latest, before its client times out. */
  private static final int MAX_HELD_STEPS = 500;

  private final Strategy strategy;
  private final Map<Integer, ClientTask> tasksBySession = new HashMap<>();
  private int stepCount;

  ClientScheduler(StrategyName name, long seed) {
    SeededRandom random = new SeededRandom(seed);
    strategy =
        switch (name) {
          case DEMOTION -> new DemotionStrategy(random);
          case POS -> new PosStrategy(random);
          case UNIFORM, UNIFORM_ROUND, FREE, JEPSEN -> new UniformStrategy(random);
          default ->
              random.drawElement(
                  List.of(
                      new DemotionStrategy(random),
                      new PosStrategy(random),
                      new UniformStrategy(random)));
        };
  }

  /** Returns the client to release next. {@code runnableClients} is in session order. */
  Client chooseClient(List<Client> runnableClients) {
    List<ClientTask> tasks = new ArrayList<>();
    for (Client client : runnableClients) {
      tasks.add(tasksBySession.computeIfAbsent(client.session, session -> new ClientTask(client)));
    }
    tasks.forEach(task -> updatePriority(task, tasks));
    ClientTask chosen =
        Collections.max(
            tasks,
            Comparator.comparing(
                    (ClientTask task) -> stepCount - task.heldSinceStep >= MAX_HELD_STEPS)
                .thenComparing(task -> task.suspendedUntilStep <= stepCount)
                .thenComparingDouble(ClientTask::getPriority));
    chosen.releasedRequest = chosen.getNextStatement().request();
    stepCount++;
    return chosen.client;
  }

  private void updatePriority(ClientTask task, List<ClientTask> tasks) {
    Request completed = task.releasedRequest;
    if (completed == null && task.isAdmitted) {
      return;
    }
    if (completed != null) {
      strategy.updatePriorities(task, completed, tasks);
    }
    if (!task.isAdmitted || task.getNextStatement().request().verb() == Verb.BEGIN) {
      strategy.admitTask(task);
    }
    task.isAdmitted = true;
    task.releasedRequest = null;
    task.heldSinceStep = stepCount;
  }

  void removeClient(Client client) {
    tasksBySession.remove(client.session);
  }

  private final class ClientTask implements Task {
    private final Client client;
    private double priority;
    private int suspendedUntilStep;
    private int heldSinceStep;
    private boolean isAdmitted;

    /** The latest release, until the strategy has been told that it completed. */
    private @Nullable Request releasedRequest;

    ClientTask(Client client) {
      this.client = client;
    }

    @Override
    public Statement getNextStatement() {
      return new Statement(client.heldRequests.getFirst());
    }

    @Override
    public int countRemainingStatements() {
      return client.heldRequests.size();
    }

    @Override
    public double getPriority() {
      return priority;
    }

    @Override
    public void setPriority(double newPriority) {
      priority = newPriority;
    }

    @Override
    public void suspendTask(int suspendedStepCount) {
      suspendedUntilStep = stepCount + suspendedStepCount;
    }
  }
}
