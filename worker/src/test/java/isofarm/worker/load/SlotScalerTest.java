package isofarm.worker.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotScalerTest {
  @ParameterizedTest
  @CsvSource({
    "4, 4, 0.1, 0.9, 8",
    "8, 8, 0.7, 0.9, 10",
    "14, 14, 0.1, 0.9, 16",
    "4, 2, 0.1, 0.9, 4",
    "4, 4, 0.85, 0.9, 4",
    "4, 4, 0.1, 0.3, 4",
    "8, 8, 0.99, 0.9, 7",
    "8, 8, 0.1, 0.1, 7",
    "2, 2, 1.0, 0.9, 2"
  })
  void growsOnlyWhileMostSlotsAdvanceAndResourcesAreIdle(
      int current, int advancingCount, double cpuShare, double memoryShare, int expected) {
    assertThat(
            new SlotScaler(2, 16).chooseSlotCount(current, advancingCount, cpuShare, memoryShare))
        .isEqualTo(expected);
  }
}
