package isofarm.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.coordinator.Samples;
import isofarm.history.finding.Finding;
import org.junit.jupiter.api.Test;

class DecodeBudgetTest {
  private final DecodeBudget budget = new DecodeBudget(4 << 20);

  @Test
  void findingBeyondTheBudgetIsRefusedAndSmallerOnesStillPass() {
    assertThatThrownBy(() -> budget.readFinding(encodeFinding(50_000), Finding::origin))
        .hasMessageContaining("more than 1 MiB");
    for (int repeat = 0; repeat < 5; repeat++) {
      assertThat(budget.readFinding(encodeFinding(100), Finding::origin).seed()).isEqualTo(7);
    }
  }

  private static byte[] encodeFinding(int paddingCount) {
    return Samples.createUpload("shape", 7, Samples.createLostUpdate(paddingCount)).finding();
  }
}
