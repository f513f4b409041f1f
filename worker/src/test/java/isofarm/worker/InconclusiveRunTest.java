package isofarm.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InconclusiveException;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.history.step.Step;
import isofarm.search.RunListener;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.search.Sighting;
import isofarm.shim.Feature;
import isofarm.shrinker.InMemoryDriver;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.server.Database;
import isofarm.target.Instance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class InconclusiveRunTest {
  private final AtomicInteger requestCount = new AtomicInteger();

  /** The request count at each report of sightings. */
  private final List<Integer> reportedCounts = new ArrayList<>();

  @Test
  void anomaliesBeforeAnInconclusiveStepAreReported() throws InterruptedException {
    runSeed(Integer.MAX_VALUE);
    int lastUncheckedCount = reportedCounts.get(0) - 1;
    reportedCounts.clear();

    assertThatThrownBy(() -> runSeed(lastUncheckedCount)).isInstanceOf(InconclusiveException.class);

    assertThat(reportedCounts).containsExactly(lastUncheckedCount);
  }

  /** Checks a read committed engine for serializability. */
  private void runSeed(int failingRequestNumber) throws InterruptedException {
    requestCount.set(0);
    Campaign campaign =
        Campaign.forTarget(
            "test",
            TargetSpec.forCommand(List.of("unused")),
            IsolationLevel.READ_COMMITTED,
            ConsistencyModel.SERIALIZABLE);
    Database database =
        new Database(
            EngineKind.SNAPSHOT,
            Set.of(),
            EnumSet.allOf(Feature.class),
            "test",
            new SplittableRandom(1));
    InMemoryDriver driver =
        new InMemoryDriver(
            database,
            () -> {
              if (requestCount.incrementAndGet() == failingRequestNumber) {
                throw new InconclusiveException(
                    "statement_timeout expired while isofarm was suspended");
              }
              return false;
            });
    var unused =
        SeedRunner.runSeed(
            new Instance(driver),
            Duration.ZERO,
            campaign,
            1,
            new SearchGuide(campaign).chooseParameters(1).withLength(2000, Duration.ofHours(1)),
            new RunListener() {
              @Override
              public void acceptSightings(List<Step> steps, List<Sighting> sightings) {
                reportedCounts.add(requestCount.get());
              }
            });
  }
}
