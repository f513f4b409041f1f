package isofarm.shrinker;

import static isofarm.shrinker.Scripts.LOST_UPDATE;
import static isofarm.shrinker.Scripts.createFiller;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.standin.engine.Bug;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the sequential rounds of fresh replays in a shrink, as if each took one unit of time. */
class ParallelismTest {
  private static final int WRITE_COUNT = 2000;

  /** Loses updates only in schedules with at least {@code writeCount} writes. */
  private static final class RoundCounter implements Replayer, ShrinkListener {
    private final InMemoryBuild faulty = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    private final InMemoryBuild correct = faulty.withoutBugs();
    private final int writeCount;
    private boolean isRoundOpen;
    private int roundCount;
    private int replayCount;
    private Duration replayTime = Duration.ZERO;
    private long nanos;

    RoundCounter(int writeCount) {
      this.writeCount = writeCount;
    }

    /** Each replay that is queued after a result begins a round, even if others are in flight. */
    @Override
    public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
      roundCount += mode == ReplayMode.FRESH && !isRoundOpen ? 1 : 0;
      replayCount++;
      isRoundOpen = mode == ReplayMode.FRESH;
      boolean isFaulty =
          schedule.stream().filter(step -> step.hasVerb(Verb.PUT)).count() >= writeCount;
      return (isFaulty ? faulty : correct).replaySchedule(schedule, mode);
    }

    @Override
    public long getNanos() {
      nanos += replayTime.toNanos();
      return nanos;
    }

    @Override
    public int getParallelism() {
      return 32;
    }

    @Override
    public void acceptProgress(ShrinkProgress progress) {
      isRoundOpen = false;
    }

    Shrunk shrinkScript(String script) throws InterruptedException {
      return Shrunk.shrinkFinding(faulty.recordFinding(script), null, this, this);
    }
  }

  @Test
  void shortCaseTakesOneRoundEachForVerificationLabelAndMinimality() throws Exception {
    RoundCounter counter = new RoundCounter(0);

    counter.shrinkScript(LOST_UPDATE);

    assertThat(counter.roundCount).isEqualTo(3);
  }

  @Test
  void slowTargetGetsTheSameCaseAndCauseFromFewerReplays() throws Exception {
    RoundCounter fast = new RoundCounter(0);
    RoundCounter slow = new RoundCounter(0);
    slow.replayTime = Duration.ofSeconds(1);

    MinimalCase expected = fast.shrinkScript(LOST_UPDATE).minimal();

    assertThat(slow.shrinkScript(LOST_UPDATE).minimal()).isEqualTo(expected);
    assertThat(slow.replayCount).isLessThan(fast.replayCount * 2 / 3);
  }

  @Test
  void bugThatNeedsManyKeysGetsFillerWithDistinctKeys() throws Exception {
    InMemoryBuild faulty = InMemoryBuild.withBugs(Bug.LOST_UPDATE).setDrift(0.04);
    InMemoryBuild correct = faulty.withoutBugs().setDrift(0.04);
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) -> {
              long keyCount =
                  schedule.stream()
                      .filter(step -> step.hasVerb(Verb.PUT))
                      .map(step -> step.request().first())
                      .distinct()
                      .count();
              return (keyCount > 100 ? faulty : correct).replaySchedule(schedule, mode).join();
            });
    String script =
        IntStream.range(0, 30)
            .mapToObj(index -> createFiller("key" + index + "-", 7))
            .collect(Collectors.joining());

    Shrunk result = Shrunk.shrinkFinding(faulty.recordFinding(script + LOST_UPDATE), replayer);

    assertThat(result.counterexample().countOperations()).isEqualTo(104);
    assertThat(result.cost().freshReplayCount()).isLessThan(150);
  }

  @Test
  void versionsOfACitedKeyBecomeIdenticalTransactions() throws Exception {
    InMemoryBuild faulty = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    InMemoryBuild correct = faulty.withoutBugs();
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) -> {
              long versionCount =
                  schedule.stream()
                      .filter(step -> step.hasVerb(Verb.PUT) && step.request().coversKey("account"))
                      .count();
              return (versionCount > 100 ? faulty : correct).replaySchedule(schedule, mode).join();
            });
    String script =
        IntStream.range(100, 300)
            .mapToObj(value -> value % 10 == 5 ? "3 DELETE account" : "3 PUT account " + value)
            .map(write -> write + "; 3 COMMIT\n")
            .collect(Collectors.joining());

    Shrunk result = Shrunk.shrinkFinding(faulty.recordFinding(script + LOST_UPDATE), replayer);

    assertThat(result.counterexample().countOperations()).isEqualTo(103);
    assertThat(result.counterexample().steps().stream().map(Step::action).distinct())
        .hasSizeLessThan(10);
  }

  @Test
  void thousandsOfCommitsTakeFewerThan100Starts() throws Exception {
    Shrunk result =
        new RoundCounter(WRITE_COUNT)
            .shrinkScript(createFiller("before", 2 * WRITE_COUNT) + LOST_UPDATE);

    assertThat(result.counterexample().countOperations()).isEqualTo(WRITE_COUNT + 2);
    assertThat(result.cost().freshReplayCount()).isLessThan(100);
  }
}
