package isofarm.worker.outbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.ApiException;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.TrafficLog;
import isofarm.api.WorkerApi;
import isofarm.api.campaign.Submission;
import isofarm.api.work.Exchange;
import isofarm.api.work.ExchangeReply;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.api.work.WorkerIdentity;
import isofarm.coordinator.InMemoryCoordinator;
import isofarm.coordinator.Samples;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The slots of a worker share exchanges, but not their failures. */
@Timeout(60)
class TaskExchangeTest {
  private static final WorkerIdentity WORKER = new WorkerIdentity("worker", "host", 8);

  private final List<Exchange> exchanges = new CopyOnWriteArrayList<>();
  private final Semaphore replyPermits = new Semaphore(0);
  private final AtomicBoolean hasOutage = new AtomicBoolean();
  private InMemoryCoordinator coordinator;
  private CoordinatorLink link;
  private Outbox outbox;
  private TaskExchange exchange;

  @BeforeEach
  void openExchange(@TempDir Path directory) throws IOException {
    coordinator = new InMemoryCoordinator(directory.resolve("blobs"));
    coordinator.submitCampaign(
        new Submission("key", Samples.createCampaign(Duration.ofHours(1)), 1, null, false, false));
    WorkerApi api =
        (WorkerApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {WorkerApi.class},
                (proxy, method, arguments) -> {
                  exchanges.add((Exchange) arguments[0]);
                  replyPermits.acquire();
                  if (hasOutage.get()) {
                    throw new CoordinatorUnavailableException("no leader");
                  }
                  try {
                    synchronized (this) {
                      return method.invoke(coordinator, arguments);
                    }
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                });
    link = new CoordinatorLink(api, TrafficLog.DISABLED);
    outbox = new Outbox(link, WORKER.id(), directory.resolve("spool"), 1 << 20);
    exchange = new TaskExchange(link, outbox, () -> WORKER);
  }

  @Test
  void requestsDuringAnExchangeShareTheNextOneWithTheQueuedResults() throws Exception {
    TaskReport report = leaseSeed(Samples.createSeedResult());
    List<Future<Optional<ExchangeReply>>> replies = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      replies.add(startRequest(index, null));
    }
    AtomicBoolean isDelivered = new AtomicBoolean();
    outbox.queueReport(report, () -> isDelivered.set(true));

    replyPermits.release(2);

    for (int index = 0; index < 4; index++) {
      assertThat(replies.get(index).get().orElseThrow().findGrant("r" + index)).isPresent();
    }
    assertThat(exchanges).extracting(each -> each.slots().size()).containsExactly(1, 3);
    assertThat(isDelivered).isTrue();
    assertThat(coordinator.getReport("c1").summary().seeds().completed()).isOne();
  }

  @Test
  void refusedResultFailsOnlyItsOwnSlot() throws Exception {
    TaskReport wrong = leaseSeed(new TaskResult.ReplayOutput(new byte[0]));
    TaskReport correct = leaseSeed(Samples.createSeedResult());
    Future<?> first = startRequest(0, null);
    Future<?> refused = startRequest(1, wrong);
    Future<Optional<ExchangeReply>> accepted = startRequest(2, correct);

    replyPermits.release(4);

    first.get();
    assertThatThrownBy(refused::get).hasCauseInstanceOf(ApiException.class);
    assertThat(accepted.get().orElseThrow().statuses()).containsExactly(ResultStatus.RECORDED);
  }

  @Test
  void queuedResultOutlastsAnOutageOfTheExchangeThatCarriesIt() throws Exception {
    outbox.queueReport(leaseSeed(Samples.createSeedResult()), () -> {});
    hasOutage.set(true);
    replyPermits.release(2);
    assertThat(exchange.requestTask(new Exchange.SlotRequest(0, "r0", false), null)).isEmpty();

    hasOutage.set(false);
    link.probeWithCall(api -> true);
    outbox.flushOutbox();

    assertThat(exchanges).extracting(each -> each.reports().size()).containsExactly(1, 1);
    assertThat(coordinator.getReport("c1").summary().seeds().completed()).isOne();
  }

  private TaskReport leaseSeed(TaskResult result) {
    String requestId = UUID.randomUUID().toString();
    Task task =
        coordinator.leaseTask(new LeaseRequest(WORKER, 7, requestId, null, Duration.ZERO)).task();
    return new TaskReport(WORKER.id(), task.taskId(), result, requestId);
  }

  /** Returns once the request waits for a reply, or for its turn. */
  private Future<Optional<ExchangeReply>> startRequest(int index, TaskReport previous)
      throws InterruptedException {
    FutureTask<Optional<ExchangeReply>> request =
        new FutureTask<>(
            () ->
                exchange.requestTask(
                    new Exchange.SlotRequest(index, "r" + index, false), previous));
    Thread thread = new Thread(request);
    thread.start();
    while (thread.getState() != Thread.State.WAITING || exchanges.isEmpty()) {
      Thread.sleep(1);
    }
    return request;
  }
}
