package isofarm.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerLayoutTest {
  @ParameterizedTest
  @CsvSource({
    ", , 2, false, 1, 2",
    ", , 11, false, 2, 11",
    ", , 64, false, 4, 64",
    "3, 2, 2, false, 3, 6",
    "3, , 2, false, 3, 3",
    ", 2, 6, false, 3, 6",
    ", , 32, true, 1, 32",
    "2, 1, 8, true, 1, 2"
  })
  void usesEveryCoreAndOneWorkerForInstanceLimit(
      @Nullable Integer workers,
      @Nullable Integer slots,
      int coreCount,
      boolean hasInstanceLimit,
      int expectedWorkerCount,
      int expectedSlotCount) {
    WorkerLayout layout = WorkerLayout.chooseLayout(workers, slots, coreCount, hasInstanceLimit);

    assertThat(layout.workerCount()).isEqualTo(expectedWorkerCount);
    assertThat(layout.slotCount()).isEqualTo(expectedSlotCount);
  }

  @Test
  void partitionsCoresAmongWorkers() {
    WorkerLayout layout = new WorkerLayout(2, 3, false, List.of(4, 5, 6));

    assertThat(layout.listWorkerOptions(0)).containsExactly("--slots=1", "--cores=4");
    assertThat(layout.listWorkerOptions(1)).containsExactly("--slots=2", "--cores=5,6");
  }
}
