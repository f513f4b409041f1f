package isofarm.shrinker;

import static isofarm.shrinker.Scripts.LOST_UPDATE;
import static isofarm.shrinker.Scripts.createFiller;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Finding;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Counts the sequential rounds of a shrink, as if every replay took one unit of time. */
class ParallelismTest {
  private static final int WRITE_COUNT = Integer.getInteger("isofarm.parallelism.writes", 150);

  /** Loses updates only in schedules with at least {@link #WRITE_COUNT} writes. */
  private static final class RoundCounter implements Replayer, ShrinkListener {
    private final InMemoryBuild faulty = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    private final InMemoryBuild correct = faulty.withoutBugs();
    private final int slotCount;

    /** The end time of each replay. The shrinker receives the results in this order. */
    private final List<Integer> endRounds = new ArrayList<>();

    private int currentRound;

    RoundCounter(int slotCount) {
      this.slotCount = slotCount;
    }

    @Override
    public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
      endRounds.add(currentRound + 1);
      long writeCount = schedule.stream().filter(step -> step.request().verb() == Verb.PUT).count();
      return (writeCount >= WRITE_COUNT ? faulty : correct).replaySchedule(schedule, mode);
    }

    @Override
    public int getParallelism() {
      return slotCount;
    }

    @Override
    public void acceptProgress(ShrinkProgress progress) {
      int completedCount = (int) progress.cost().replayCount();
      currentRound = completedCount == 0 ? 0 : endRounds.get(completedCount - 1);
    }
  }

  private static int countRounds(int slotCount) throws InterruptedException {
    Finding finding =
        InMemoryBuild.withBugs(Bug.LOST_UPDATE)
            .recordFinding(createFiller("before", 2 * WRITE_COUNT) + LOST_UPDATE);
    RoundCounter counter = new RoundCounter(slotCount);
    ShrinkResult.Shrunk result =
        (ShrinkResult.Shrunk) Shrinker.shrinkFinding(finding, null, counter, counter);
    assertThat(result.minimality()).isNotNull();
    assertThat(result.counterexample().countOperations()).isEqualTo(WRITE_COUNT + 2);
    return counter.currentRound;
  }

  @Test
  void longCaseNeedsFarFewerRoundsOn32Slots() throws Exception {
    assertThat(countRounds(32)).isLessThan(countRounds(1) / 5);
  }
}
