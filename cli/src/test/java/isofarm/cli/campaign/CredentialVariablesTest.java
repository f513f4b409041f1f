package isofarm.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.Secrets;
import isofarm.config.TargetSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialVariablesTest {
  @TempDir Path directory;
  private Map<String, String> environment;

  /** A random salt would make two checksums collide in one of 65,536 runs. */
  @BeforeEach
  void writeSalt() throws IOException {
    Files.writeString(
        directory.resolve("credential-checksums.json"), "{\"salt\": \"s\", \"by_variable\": {}}");
  }

  @Test
  void changedModeIsAnotherBuildAndTheEarlierOneKeepsItsValue() throws IOException {
    TargetSpec first = startRun("--fencing-token=strict", "--password=hidden-1");
    TargetSpec second = startRun("--fencing-token=off", "--password=hidden-1");

    assertThat(second).isNotEqualTo(first);
    assertThat(Secrets.resolveReferences(first, environment).command())
        .containsExactly("--fencing-token=strict", "--password=hidden-1");
    assertThat(Secrets.hideSecrets(second).command())
        .containsExactly(
            "--fencing-token={secret:ISOFARM_CREDENTIAL_1}",
            "--password={secret:ISOFARM_CREDENTIAL_2}");
  }

  @Test
  void changedCredentialIsAnotherBuildAndTheEarlierOneDoesNotGetIt() throws IOException {
    TargetSpec first = startRun("--password=hidden-1");
    TargetSpec second = startRun("--password=hidden-2");

    assertThat(second).isNotEqualTo(first);
    assertThat(Secrets.resolveReferences(second, environment).command())
        .containsExactly("--password=hidden-2");
    assertThatThrownBy(() -> Secrets.resolveReferences(first, environment))
        .hasMessageContaining("ISOFARM_CREDENTIAL_1 is not set");
    assertThat(startRun("--password=hidden-1")).isEqualTo(first);
    assertThat(first + " " + second + Files.readString(directory.toFile().listFiles()[0].toPath()))
        .doesNotContain("hidden");
  }

  @Test
  void buildOfThePreviousReleaseStillGetsItsVariable() throws IOException {
    startRun("--fencing-token=strict");

    assertThat(environment).containsEntry("ISOFARM_CREDENTIAL_1", "strict");
  }

  private TargetSpec startRun(String... command) throws IOException {
    CredentialVariables variables = new CredentialVariables(directory);
    environment = variables.getEnvironment();
    return variables
        .moveCredentials(
            Campaign.forTarget(
                "night",
                TargetSpec.forCommand(List.of(command)),
                IsolationLevel.SERIALIZABLE,
                ConsistencyModel.SERIALIZABLE))
        .target();
  }
}
