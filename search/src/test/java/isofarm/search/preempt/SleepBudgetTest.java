package isofarm.search.preempt;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Action;
import isofarm.search.swarm.SeededRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SleepBudgetTest {
  @ParameterizedTest
  @CsvSource({"100, 300, 450", "5000, 0, 0"})
  void oneShortSleepDecidesWhetherSleepsExceedAMinute(int hitCount, long minCount, long maxCount) {
    SleepBudget budget = new SleepBudget(new SeededRandom(1));

    budget.recordStep(new Action.Sleep(3_000), false, hitCount);

    assertThat(IntStream.range(0, 1_000).filter(unused -> budget.drawLongMillis() > 60_000).count())
        .isBetween(minCount, maxCount);
  }
}
