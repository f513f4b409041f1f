package isofarm.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.Task;
import isofarm.base.InconclusiveException;
import isofarm.base.Json;
import isofarm.history.format.StepCodec;
import isofarm.history.run.ReplayMode;
import isofarm.search.SearchGuide;
import isofarm.shim.Feature;
import isofarm.target.Driver;
import isofarm.target.Instance;
import isofarm.worker.build.SlotBuilds;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import isofarm.worker.replay.ReplayCodec;
import isofarm.worker.task.HeldTask;
import isofarm.worker.task.TaskRunner;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CancelledStartTest {
  private final AtomicInteger timeoutCount = new AtomicInteger();
  private SimulatedFarm farm;
  private SlotBuilds builds;
  private TaskRunner runner;
  private Task.Fuzz task;
  private HeldTask held;

  @BeforeEach
  void leaseSeed(@TempDir Path directory) throws Exception {
    farm = new SimulatedFarm(directory, 1, Set.of(), Duration.ofHours(1), 1);
    farm.startCampaigns();
    WorkerContext context = farm.workers.get(0).context();
    SearchGuide guide = new SearchGuide(farm.coordinator.getDefinition("c1").campaign());
    task = new Task.Fuzz(1, "c1", 1, guide.chooseParameters(1), Duration.ofHours(1));
    held = context.state().holdTask(task, "request");
    builds =
        new SlotBuilds(
            context.builds(), StartConcurrency.createSerial(), SlotCores.createUnpinned());
    runner =
        new TaskRunner(
            context.link(), context.outbox(), builds, context.state().getIdentity(), farm);
  }

  @AfterEach
  void closeFarm() {
    builds.close();
    farm.close();
  }

  @Test
  void endOfATaskInterruptsTheStartOfItsTarget() {
    farm.addProgram(
        "in-memory",
        () -> {
          held.requestEnd();
          Thread.sleep(500);
          timeoutCount.incrementAndGet();
          throw new InconclusiveException("start_timeout expired");
        });

    Throwable thrown = catchThrowable(() -> runner.runSeed(task, held));

    assertThat(timeoutCount).as("the run ended with %s", thrown).hasValue(0);
  }

  @Test
  void drainLetsASeedStartItsTarget() throws Exception {
    farm.addProgram(
        "in-memory",
        () -> {
          held.markDraining();
          held.requestEnd();
          Thread.sleep(20);
          return farm.startInstance(Set.of(), EnumSet.allOf(Feature.class));
        });

    assertThat(runner.runSeed(task, held).statistics().statementCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void cancelledReplayCompletesItsSlowStartUnlessItsCampaignHasEnded(boolean hasEnded)
      throws Exception {
    HeartbeatReply reply =
        new HeartbeatReply(
            List.of(task.taskId()),
            List.of(),
            List.of(),
            1,
            Duration.ZERO,
            "",
            List.of(),
            hasEnded ? List.of() : List.of("c1"));
    AtomicInteger startCount = new AtomicInteger();
    farm.addProgram(
        "in-memory",
        () -> {
          Thread.sleep(400);
          farm.workers.get(0).context().state().applyReply(reply);
          Thread.sleep(hasEnded ? Long.MAX_VALUE : 400);
          startCount.incrementAndGet();
          return farm.startInstance(Set.of(), EnumSet.allOf(Feature.class));
        });
    ReplayCodec.Request request =
        new ReplayCodec.Request(StepCodec.encodeSteps(List.of()), ReplayMode.FRESH, null, null);
    Task replay = new Task.Replay(1, "c1", 2, 1, Json.MAPPER.writeValueAsBytes(request));

    Throwable thrown = catchThrowable(() -> runner.runTask(replay, held));

    assertThat(startCount).as("the replay ended with %s", thrown).hasValue(hasEnded ? 0 : 1);
  }

  /** The farm has no replica that serves bundles, so a download never completes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void lossOfTheLeaseInterruptsADownload(boolean isSeed) {
    farm.replyMapping =
        (methodName, reply) -> {
          if (!(reply instanceof CampaignDefinition own)) {
            return reply;
          }
          held.markDraining();
          CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(held::markDropped);
          return new CampaignDefinition(
              own.id(),
              own.uid(),
              own.campaign(),
              "0".repeat(64),
              null,
              List.of(),
              own.submittedAt(),
              "");
        };
    Task leased = isSeed ? task : new Task.Replay(1, "c1", 2, 1, new byte[0]);

    assertThatThrownBy(() -> runner.runTask(leased, held)).isInstanceOf(InterruptedException.class);
    assertThat(held.isEnding()).isTrue();
  }

  @Test
  @Timeout(60)
  void lossOfTheLeaseInterruptsARunThatWaitsForItsTarget() throws Exception {
    var unused = runner.runSeed(task, new HeldTask(2));
    builds.getInstances("c1").close();
    farm.addProgram(
        "in-memory",
        () -> {
          Driver driver = farm.startInstance(Set.of(), EnumSet.allOf(Feature.class)).getDriver();
          InvocationHandler handler =
              (proxy, method, arguments) -> {
                if (method.getName().equals("pollReplies")) {
                  held.markDropped();
                  new CountDownLatch(1).await();
                }
                return method.invoke(driver, arguments);
              };
          return new Instance(
              (Driver)
                  Proxy.newProxyInstance(
                      Driver.class.getClassLoader(), new Class<?>[] {Driver.class}, handler));
        });

    assertThatThrownBy(() -> runner.runSeed(task, held)).isInstanceOf(InterruptedException.class);
  }
}
