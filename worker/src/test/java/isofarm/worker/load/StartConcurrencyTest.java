package isofarm.worker.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartConcurrencyTest {
  @ParameterizedTest
  @CsvSource({"1.0, 0.9, 1", "0.7, 0.9, 4", "0.0, 0.3, 1"})
  void overlapsStartsOnlyIfCoreAndMemoryAreFree(double busyShare, double memoryShare, int expected)
      throws InterruptedException {
    StartConcurrency concurrency = new StartConcurrency(() -> busyShare, () -> memoryShare);
    List<Integer> counts = new ArrayList<>();

    for (int batch = 0; batch < 4; batch++) {
      concurrency.startBatch(
          4,
          count -> {
            counts.add(count);
            return count;
          });
    }

    assertThat(counts).startsWith(1).endsWith(expected);
  }
}
