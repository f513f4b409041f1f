package isofarm.worker.build;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.search.SearchGuide;
import isofarm.shim.Feature;
import isofarm.shrinker.InMemoryDriver;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.server.Database;
import isofarm.target.Driver;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SlotInstancesTest {
  private static final List<Step> SCHEDULE =
      List.of(
          new Step(
              1,
              new Request(Verb.BEGIN, "snapshot-isolation", ""),
              new Reply.Status("OK"),
              0,
              false,
              null));

  private final AtomicInteger startingCount = new AtomicInteger();

  private final List<Integer> startingCountsAtRequests = new ArrayList<>();

  private final AtomicInteger startCount = new AtomicInteger();
  private final AtomicInteger lastUsedInstanceNumber = new AtomicInteger();

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void noInstanceStartsDuringFreshReplay(int maxInstances) throws Exception {
    try (SlotInstances instances = openInstances(maxInstances)) {
      for (int index = 0; index < 10; index++) {
        instances.replaySchedule(SCHEDULE, ReplayMode.FRESH);
      }
    }

    assertThat(startingCountsAtRequests).hasSizeGreaterThanOrEqualTo(10).containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void freshReplayUsesNoInstanceThatWasStartedInAdvance(int maxInstances) throws Exception {
    try (SlotInstances instances = openInstances(maxInstances)) {
      for (int index = 0; index < 10; index++) {
        if (index % 3 != 0) {
          instances.returnInstance(
              instances.acquireInstanceForRun(
                  new SearchGuide(instances.getCampaign()).chooseParameters(1), 1),
              true);
        }
        int earlierStartCount = startCount.get();

        instances.replaySchedule(SCHEDULE, ReplayMode.FRESH);

        assertThat(lastUsedInstanceNumber).hasValueGreaterThan(earlierStartCount);
      }
    }
  }

  private SlotInstances openInstances(int maxInstances) throws IOException {
    Campaign campaign =
        CampaignFile.readCampaign(
            Files.writeString(
                directory.resolve("c.yaml"),
                "target: {command: [unused, '{port}'], max_instances: %d}\nisolation: snapshot-isolation"
                    .formatted(maxInstances)));
    Build build =
        new Build(
            new CampaignDefinition("c1", "uid", campaign, null, null, List.of(), Instant.EPOCH, ""),
            new Target(campaign.target(), this::startInstance, () -> {}),
            false,
            () -> false);
    return new SlotInstances(
        build,
        new StartConcurrency(() -> 0, () -> 1),
        SlotCores.createUnpinned(),
        new AtomicReference<>());
  }

  private Instance startInstance() throws InterruptedException {
    int instanceNumber = startCount.incrementAndGet();
    Thread.sleep(10L * startingCount.incrementAndGet());
    startingCount.decrementAndGet();
    Driver engine =
        new InMemoryDriver(
            new Database(
                EngineKind.SNAPSHOT,
                Set.of(),
                EnumSet.allOf(Feature.class),
                "",
                new SplittableRandom(1)),
            () -> false);
    return new Instance(
        (Driver)
            Proxy.newProxyInstance(
                Driver.class.getClassLoader(),
                new Class<?>[] {Driver.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("sendRequest")) {
                    Thread.sleep(1);
                    lastUsedInstanceNumber.set(instanceNumber);
                    startingCountsAtRequests.add(startingCount.get());
                  }
                  return method.invoke(engine, arguments);
                }));
  }
}
