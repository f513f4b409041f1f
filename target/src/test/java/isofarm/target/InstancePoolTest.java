package isofarm.target;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import isofarm.base.InconclusiveException;
import isofarm.config.FaultTolerance;
import isofarm.config.Protocol;
import isofarm.config.TargetSpec;
import isofarm.shim.Feature;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class InstancePoolTest {
  private final AtomicInteger startCount = new AtomicInteger();
  private final AtomicInteger runningCount = new AtomicInteger();
  private final AtomicInteger peakCount = new AtomicInteger();
  private final AtomicInteger remainingFailureCount = new AtomicInteger();
  private final AtomicBoolean failsToStart = new AtomicBoolean();

  private Target createTarget(Integer maxInstances) {
    Duration timeout = Duration.ofSeconds(30);
    TargetSpec spec =
        new TargetSpec(
            Protocol.RESP,
            List.of("unused"),
            "/",
            Map.of(),
            null,
            Map.of(),
            timeout,
            timeout,
            timeout,
            maxInstances,
            null,
            1,
            null,
            List.of(),
            null,
            Map.of(),
            new FaultTolerance(),
            Map.of(),
            null,
            List.of());
    return new Target(spec, this::startFakeInstance, () -> {});
  }

  private Instance startFakeInstance() {
    if (failsToStart.get() || remainingFailureCount.getAndDecrement() > 0) {
      throw new InconclusiveException("no start");
    }
    String build = "start " + startCount.incrementAndGet();
    peakCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
    return new Instance(
        (Driver)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Driver.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "getInfo" -> new TargetInfo(build, Set.of(Feature.RESET), List.of());
                      case "resetData" -> true;
                      case "close" -> runningCount.decrementAndGet();
                      default -> throw new UnsupportedOperationException(method.getName());
                    }));
  }

  @Test
  void idleInstancesGiveWayAfterMemoryLimitFalls() throws Exception {
    InstanceLimit limit = InstanceLimit.forMemory(1L << 30, 1);
    Target target = createTarget(null).withInstanceLimit(limit);
    try (InstancePool first = new InstancePool(target, 0);
        InstancePool second = new InstancePool(target, 0)) {
      first.releaseInstance(first.acquireFreshInstance());
      second.releaseInstance(second.acquireFreshInstance());
      limit.recordInstanceSize(() -> 1L << 30);

      Instance instance = first.acquireFreshInstance();

      assertThat(runningCount).hasValue(1);
      first.discardInstance(instance);
    }
  }

  @Test
  void onlyResetRequestsReuseAnInstance() throws Exception {
    try (InstancePool pool = new InstancePool(createTarget(null), 0)) {
      pool.releaseInstance(pool.acquireFreshInstance());
      Instance fresh = pool.acquireFreshInstance();
      Instance reset = pool.acquireResetInstance();

      assertThat(fresh.getInfo().build()).isEqualTo("start 2");
      assertThat(reset.getInfo().build()).isEqualTo("start 1");
      pool.discardInstance(fresh);
      pool.releaseInstance(reset);
    }
    assertThat(runningCount).hasValue(0);
  }

  @Test
  void sparesStartAheadOfTheirUse() throws Exception {
    try (InstancePool pool = new InstancePool(createTarget(null), 3)) {
      pool.discardInstance(pool.acquireFreshInstance());

      await().until(() -> startCount.get() == 4 && runningCount.get() == 3);
    }
    assertThat(runningCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void poolsShareMaxInstancesWithoutDeadlock(int maxInstances) throws Exception {
    Target target = createTarget(maxInstances);
    List<InstancePool> pools = Stream.generate(() -> new InstancePool(target, 2)).limit(4).toList();
    List<Callable<Void>> slots =
        pools.stream()
            .<Callable<Void>>map(
                pool ->
                    () -> {
                      for (int run = 0; run < 500; run++) {
                        pool.releaseInstance(
                            run % 3 == 0
                                ? pool.acquireFreshInstance()
                                : pool.acquireResetInstance());
                      }
                      return null;
                    })
            .toList();

    ExecutorService threads = Executors.newCachedThreadPool();
    for (Future<Void> slot : threads.invokeAll(slots)) {
      slot.get();
    }
    threads.shutdown();
    pools.forEach(InstancePool::close);

    assertThat(peakCount.get()).isBetween(1, maxInstances);
    assertThat(runningCount).hasValue(0);
  }

  @Test
  void failedStartIsRepeatedMoreOftenIfTheTargetHasStartedBefore() throws Exception {
    try (InstancePool pool = new InstancePool(createTarget(1), 0)) {
      remainingFailureCount.set(3);
      assertThatThrownBy(pool::acquireFreshInstance).hasMessage("no start");
      remainingFailureCount.set(2);
      pool.discardInstance(pool.acquireFreshInstance());

      remainingFailureCount.set(11);
      pool.discardInstance(pool.acquireFreshInstance());
      remainingFailureCount.set(12);
      assertThatThrownBy(pool::acquireFreshInstance).hasMessage("no start");

      assertThat(startCount).hasValue(2);
    }
  }

  @Test
  void failedStartReturnsItsPermit() throws Exception {
    try (InstancePool pool = new InstancePool(createTarget(1), 1)) {
      failsToStart.set(true);
      assertThatThrownBy(pool::acquireFreshInstance).hasMessage("no start");
      failsToStart.set(false);

      pool.discardInstance(pool.acquireFreshInstance());

      assertThat(startCount).hasValue(1);
    }
  }
}
