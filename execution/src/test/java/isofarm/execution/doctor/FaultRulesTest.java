package isofarm.execution.doctor;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultRulesTest {
  @TempDir private Path directory;

  private void checkRules(TargetSpec spec) throws Exception {
    try (Target target = Targets.openTarget(spec, directory);
        Instance instance = target.startInstance()) {
      ScriptClient client = new ScriptClient(instance, IsolationLevel.READ_COMMITTED);
      for (Rule rule : new FaultRules(spec).listRules()) {
        rule.script().runScript(client);
        client.finishCheck();
      }
    }
  }

  @Test
  void durableClusterPasses() throws Exception {
    checkRules(TestTargets.createMirrorSpec(2, Duration.ofSeconds(20), ""));
  }

  private static void checkBypasses(String option) throws Exception {
    TargetSpec spec = TestTargets.createMirrorSpec(2, TestTargets.LONG_TIMEOUT, option);
    try (Target target = Targets.openRedirectedTarget(spec);
        Instance instance = target.startInstance()) {
      new FaultRules(spec).checkBypasses(new ScriptClient(instance, IsolationLevel.READ_COMMITTED));
    }
  }

  @Test
  void directConnectionIsBypassOnlyWithProxyPlaceholders() throws Exception {
    checkBypasses("");
    checkBypasses("real-ports");
    assertThatThrownBy(() -> checkBypasses("bypass"))
        .isInstanceOf(RuleViolation.class)
        .hasMessageContaining("direct connections to {port:peer}");
  }

  @Test
  void commitThatRestartLosesIsViolation() {
    assertThatThrownBy(
            () -> checkRules(TestTargets.createMirrorSpec(1, TestTargets.LONG_TIMEOUT, "volatile")))
        .isInstanceOf(RuleViolation.class)
        .hasMessageContaining("returned nil");
  }

  @Test
  void trafficThatBypassesProxiesIsViolation() {
    assertThatThrownBy(
            () -> checkRules(TestTargets.createMirrorSpec(2, TestTargets.LONG_TIMEOUT, "bypass")))
        .isInstanceOf(RuleViolation.class)
        .hasMessageContaining("no message of node 1 passed through a proxy");
  }
}
