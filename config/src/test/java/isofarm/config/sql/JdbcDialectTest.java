package isofarm.config.sql;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.CampaignFile;
import isofarm.config.FaultType;
import isofarm.config.JdbcSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JdbcDialectTest {
  /** The campaign's statement is last, so it can still change a setting. */
  @ParameterizedTest
  @CsvSource({
    "hsqldb, create, WRITE DELAY FALSE",
    "hsqldb, create, ROLLBACK ON INTERRUPT",
    "h2, connect, WRITE_DELAY 0",
    "h2, connect, LOCK_TIMEOUT"
  })
  void customStatementFollowsTheSettingsOfTheEngine(
      String engine, String name, String setting, @TempDir Path directory) throws IOException {
    String campaign =
        """
        target: {protocol: jdbc, driver: a.jar, url: "jdbc:%s:{data_dir}/kv", statements: {%s: CUSTOM}}
        isolation: serializable
        """
            .formatted(engine, name);
    JdbcSpec spec =
        CampaignFile.readCampaign(Files.writeString(directory.resolve("a.yaml"), campaign))
            .target()
            .jdbc();

    assertThat(JdbcDialect.forSpec(spec, List.of(FaultType.KILL)).statements().get(name))
        .contains(setting)
        .doesNotContain("CREATE TABLE")
        .endsWith("; CUSTOM");
  }
}
