package isofarm.search.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class DensePolicyTest {
  private final Settings drawn = Settings.fromMap(Map.of());
  private final SeededRandom random = new SeededRandom(1);
  private final DensePolicy policy = new DensePolicy();

  @Test
  void blockedStatementsCauseOneDenseRound() {
    assertThat(policy.adjustSettings(drawn, 1, random)).isSameAs(drawn);
    assertThat(policy.adjustSettings(drawn, 2, random).getValue(Parameter.CONCURRENCY))
        .isGreaterThanOrEqualTo(6);
    assertThat(policy.adjustSettings(drawn, 50, random)).isSameAs(drawn);
  }

  @Test
  void drawnDenseRoundNeedsNoBlockedStatement() {
    Settings dense = policy.adjustSettings(drawn.withValue(Parameter.DENSE, 1), 0, random);
    assertThat(dense.getValue(Parameter.TRANSACTIONS)).isGreaterThanOrEqualTo(10);
  }
}
