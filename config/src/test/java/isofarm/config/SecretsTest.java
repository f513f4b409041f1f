package isofarm.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
  private final Map<String, String> environment = new HashMap<>(Map.of("LICENSE", "hidden-$0"));
  private TargetSpec spec;

  @BeforeEach
  void readTarget(@TempDir Path directory) throws IOException {
    String campaign =
        """
        target:
          protocol: jdbc
          driver: driver.jar
          command: [./server, "{port}", --api-key, hidden-1, --token=hidden-2, "{secret:LICENSE}"]
          url: "jdbc:db://user:hidden-3@localhost:{port}/kv?password=hidden-4&ssl=false"
          settings: {user: SA, Password: hid, password_encryption: md5}
          env: {ANY_NAME: hidden-5, SYNC: "1", DATA: "{data_dir}"}
        isolation: serializable
        """;
    spec =
        CampaignFile.readCampaign(Files.writeString(directory.resolve("a.yaml"), campaign))
            .target();
  }

  @Test
  void hiddenTargetKeepsOnlyWhatIsNoSecret() {
    TargetSpec hidden = Secrets.hideSecrets(spec);

    assertThat(hidden.toString())
        .doesNotContain("hid")
        .contains(
            "user=SA",
            "=md5",
            "@localhost:{port}/kv",
            "&ssl=false",
            "DATA={data_dir}",
            "SYNC={secret:SYNC}");
    assertThat(Secrets.hideSecrets(hidden)).isEqualTo(hidden);
  }

  @Test
  void movedCredentialsResolveToTheSameTarget() {
    TargetSpec expected = Secrets.resolveReferences(spec, environment);
    TargetSpec moved = Secrets.moveCredentials(spec, "", environment);

    assertThat(Secrets.resolveReferences(moved, environment)).isEqualTo(expected);
    assertThat(expected.command()).endsWith("hidden-$0");
    assertThatThrownBy(() -> Secrets.resolveReferences(spec, Map.of()))
        .hasMessageContaining("environment variable LICENSE is not set");
  }

  @Test
  void logMaskReplacesSecretsButNotFlags() {
    assertThat(
            Secrets.createLogMask(spec, environment)
                .apply("hidden-$0 hidden-3 hidden-5 hid hide 1"))
        .isEqualTo(
            "{secret:LICENSE} {secret:ISOFARM_CREDENTIAL_3} {secret:ANY_NAME} {secret:ISOFARM_CREDENTIAL_5} hide 1");
  }
}
