package isofarm.target.sql.server;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.CampaignFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgresqlCommandsTest {
  @ParameterizedTest
  @CsvSource({"2, 1 (*)", "3, 2 (*)"})
  void commitWaitsForEveryStandby(int nodeCount, String expected, @TempDir Path directory)
      throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            "isolation: repeatable-read\ntarget: {protocol: postgresql, nodes: " + nodeCount + "}");

    assertThat(new PostgresqlCommands().selectSettings(CampaignFile.readCampaign(file).target()))
        .containsEntry("synchronous_standby_names", expected);
  }
}
