package isofarm.worker.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoreLoadTest {
  @Test
  void idleCoresOutsideTheAffinityMaskAreIgnored() {
    CoreLoad load = new CoreLoad(List.of(1));
    load.updateBusyShare(List.of("cpu1 0 0 0 900 0 0 0 0 0 0", "cpu10 0 0 0 900 0 0 0 0 0 0"));

    double share =
        load.updateBusyShare(
            List.of(
                "cpu  50 0 25 1920 5 0 0 0 0 0",
                "cpu1 50 0 25 920 5 0 0 0 0 0",
                "cpu10 0 0 0 1000 0 0 0 0 0 0",
                "ctxt 5"));

    assertThat(share).isEqualTo(0.75);
  }
}
