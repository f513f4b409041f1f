package isofarm.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LimitTest {
  @Test
  void limitAboveTheHardLimitRaisesTheSoftLimit() throws Exception {
    try (Sandbox sandbox = Sandbox.create(SandboxOptions.ofSeed(1))) {
      String script = "ulimit -Sn 64; ulimit -n 65536 && test $(ulimit -Sn) = $(ulimit -Hn)";

      assertThat(Programs.runCommand(sandbox, "sh", "-c", script))
          .isEqualTo(new Programs.Result(0, ""));
    }
  }
}
