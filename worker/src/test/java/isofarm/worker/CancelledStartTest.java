package isofarm.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import isofarm.api.work.Task;
import isofarm.base.InconclusiveException;
import isofarm.search.SearchGuide;
import isofarm.worker.build.SlotBuilds;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import isofarm.worker.task.HeldTask;
import isofarm.worker.task.TaskRunner;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CancelledStartTest {
  @Test
  @ExpectedToFail(value = "cluster-7", withExceptions = AssertionError.class)
  void endOfATaskInterruptsTheStartOfItsTarget(@TempDir Path directory) throws Exception {
    try (SimulatedFarm farm = new SimulatedFarm(directory, 1, Set.of(), Duration.ofHours(1), 1)) {
      farm.startCampaigns();
      WorkerContext context = farm.workers.get(0).context();
      SearchGuide guide = new SearchGuide(farm.coordinator.getDefinition("c1").campaign());
      Task.Fuzz task = new Task.Fuzz(1, "c1", 1, guide.chooseParameters(1), Duration.ofHours(1));
      HeldTask held = context.state().holdTask(task, "request");
      AtomicInteger timeoutCount = new AtomicInteger();
      farm.addProgram(
          "in-memory",
          () -> {
            held.requestEnd();
            Thread.sleep(500);
            timeoutCount.incrementAndGet();
            throw new InconclusiveException("start_timeout expired");
          });
      try (SlotBuilds builds =
          new SlotBuilds(
              context.builds(), StartConcurrency.createSerial(), SlotCores.createUnpinned())) {
        TaskRunner runner =
            new TaskRunner(
                context.link(), context.outbox(), builds, context.state().getIdentity(), farm);

        Throwable thrown = catchThrowable(() -> runner.runSeed(task, held));

        assertThat(timeoutCount).as("the run ended with %s", thrown).hasValue(0);
      }
    }
  }
}
