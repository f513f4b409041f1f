package isofarm.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.TrafficLog;
import isofarm.api.WorkerApi;
import isofarm.api.finding.ScheduleSize;
import isofarm.api.work.Task;
import isofarm.coordinator.Samples;
import isofarm.worker.outbox.CoordinatorLink;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CheckpointSenderTest {
  @Test
  void lastCheckpointIsSavedAfterAnOutageThatOutlastsItsTask() throws Exception {
    CountDownLatch outageEnd = new CountDownLatch(1);
    CompletableFuture<Object> savedFindingId = new CompletableFuture<>();
    WorkerApi api =
        (WorkerApi)
            Proxy.newProxyInstance(
                WorkerApi.class.getClassLoader(),
                new Class<?>[] {WorkerApi.class},
                (proxy, method, arguments) -> {
                  outageEnd.await();
                  savedFindingId.complete(arguments[0]);
                  return new ScheduleSize(4, 2, 0);
                });
    try (CheckpointSender sender =
        new CheckpointSender(
            new CoordinatorLink(api, TrafficLog.DISABLED),
            new Task.Reduce(1, "c1", "c1-a", false, 0))) {
      sender.acceptCheckpoint(Samples.createLostUpdate(0));
    }

    outageEnd.countDown();

    assertThat(savedFindingId.get(30, TimeUnit.SECONDS)).isEqualTo("c1-a");
  }
}
