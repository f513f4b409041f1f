package isofarm.history.run;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunStatisticsTest {
  @Test
  void excusesAreSummedAndStored() throws Exception {
    RunStatistics first = RunStatistics.ZERO.addExcuses(Map.of(Excuse.FAILED_START, 2L));
    RunStatistics second = first.addExcuses(Map.of(Excuse.FULL_DISK, 1L));

    byte[] stored = Json.MAPPER.writeValueAsBytes(first.addCounts(second));

    assertThat(Json.parseStored(stored, RunStatistics.class).excuseCounts())
        .isEqualTo(Map.of(Excuse.FAILED_START, 4L, Excuse.FULL_DISK, 1L));
  }
}
