package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.CampaignFile;
import isofarm.execution.Executor;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The server refuses its fourth BEGIN with an error that names a limit. */
@Timeout(120)
class BeginRefusalTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "'open_transactions: 64', true",
    "'open_transactions: 3', false",
    "'open_transactions: 64, connections: 4', false",
    "'connections: 64', false",
    "'', false"
  })
  void refusalIsAFailureFarBelowADeclaredLimit(String limits, boolean isFailure) throws Exception {
    String text =
        """
        target: {command: [python3, -S, '%s', '{port}', three-begins], limits: {%s}}
        isolation: serializable
        """
            .formatted(Path.of(getClass().getResource("/error_server.py").toURI()), limits);
    Path file = Files.writeString(directory.resolve("c.yaml"), text);

    try (Target target = Targets.openTarget(CampaignFile.readCampaign(file).target(), directory);
        Instance instance = target.startInstance()) {
      Executor executor =
          new Executor(
              instance,
              new ScheduleSource(
                  TestTargets.parseSteps("1 BEGIN\n2 BEGIN\n3 BEGIN\n4 BEGIN"),
                  ReplayObserver.NONE,
                  false));
      executor.executeAllSteps();

      assertThat(executor.getFailure())
          .isEqualTo(
              isFailure
                  ? new TargetFailure.ErrorReply(
                      "the target answered a valid statement with -ERR too many open transactions")
                  : null);
    }
  }
}
