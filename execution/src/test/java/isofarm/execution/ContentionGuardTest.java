package isofarm.execution;

import static isofarm.execution.TestTargets.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ContentionGuardTest {
  @TempDir Path workDirectory;

  private List<Step> executeRun(TargetSpec spec, StatementSource source)
      throws InterruptedException {
    try (Target target = Targets.openTarget(spec, workDirectory);
        Instance instance = target.startInstance()) {
      Executor executor = new Executor(instance, source);
      executor.executeAllSteps();
      assertThat(executor.getFailure()).isNull();
      return executor.getSteps();
    }
  }

  private static StatementSource createSource() {
    return new RandomTransactionSource(1, IsolationLevel.SERIALIZABLE, 6, 8, 200);
  }

  @Test
  void targetWithPromptDetectionAndFairQueuesIsNotAffected() throws Exception {
    TargetSpec spec = TestTargets.createStandinSpec("--engine locking");

    assertThat(executeRun(spec, new ContentionGuard(createSource())))
        .isEqualTo(executeRun(spec, createSource()));
  }

  @Test
  void deadlocksThatOnlyATimeoutEndsAreMostlyReplacedByRollback() throws Exception {
    TargetSpec spec =
        TestTargets.createThreadedSpec(LONG_TIMEOUT, "waits=true", "lockTimeoutMillis=1000");

    List<Step> steps = executeRun(spec, new ContentionGuard(createSource()));

    long timeoutCount = steps.stream().filter(step -> Reply.isAborted(step.reply())).count();
    assertThat(timeoutCount).isPositive();
    assertThat(steps.stream().filter(step -> step.request().equals(Request.ROLLBACK)).count())
        .isGreaterThan(2 * timeoutCount);
  }

  @Test
  void secondWaiterIsHeldBackAfterAWakeUpOutOfOrder() {
    Deque<Release> script = new ArrayDeque<>();
    TestTargets.parseSteps(
            "1 PUT w 0\n2 PUT x 1\n3 PUT x 2\n4 COMMIT\n5 PUT x 3\n3 COMMIT\n6 BEGIN")
        .forEach(step -> script.add(new Release(step.session(), step.request())));
    ContentionGuard guard =
        new ContentionGuard(
            new StatementSource() {
              @Override
              public Release chooseRelease() {
                return script.poll();
              }

              @Override
              public void acceptReply(int session, Reply reply) {}
            });

    assertThat(Stream.generate(guard::chooseRelease).limit(4).map(Release::session))
        .containsExactly(1, 2, 3, 4);
    guard.acceptReply(3, Reply.OK);
    guard.acceptReply(4, Reply.OK);
    assertThat(guard.chooseRelease()).isEqualTo(new Release(3, Request.COMMIT));
    guard.acceptReply(2, Reply.OK);
    guard.acceptReply(3, Reply.OK);
    assertThat(guard.chooseRelease().session()).isEqualTo(5);
  }
}
