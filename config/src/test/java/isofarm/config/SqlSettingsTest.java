package isofarm.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlSettingsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          postgresql | SERIALIZABLE    | serializable
          postgresql | read_committed  | read-committed
          mysql      | repeatable read | read-committed
          mariadb    | repeatable read | read-committed
          h2         | serializable    | snapshot-isolation
          mariadb, settings: {innodb_snapshot_isolation: ON} | repeatable read | snapshot-isolation
          """)
  void levelDeterminesModelAndLeavesDeletesEnabled(String target, String level, String model)
      throws IOException {
    String text =
        "target: {protocol: %s}\nisolation: %s\ndisabled_features: [scan]\n"
            .formatted(target, level);
    Campaign campaign =
        CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text));
    assertThat(campaign.model()).hasToString(model);
    assertThat(String.join(" ", campaign.search().disabledFeatures())).isEqualTo("scan");
  }

  @ParameterizedTest
  @CsvSource({"'', delete", "'model: snapshot-isolation', ''"})
  void postgresqlRepeatableReadGetsDeletesOnlyWithAnExplicitModel(String modelLine, String disabled)
      throws IOException {
    String text = "target: {protocol: postgresql}\nisolation: REPEATABLE READ\n" + modelLine;
    Campaign campaign =
        CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text));
    assertThat(campaign.model()).isEqualTo(ConsistencyModel.SNAPSHOT_ISOLATION);
    assertThat(String.join(" ", campaign.search().disabledFeatures())).isEqualTo(disabled);
  }
}
