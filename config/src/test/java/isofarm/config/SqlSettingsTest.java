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
          postgresql | SERIALIZABLE    | serializable       | scan
          postgresql | REPEATABLE READ | snapshot-isolation | scan delete
          postgresql | read_committed  | read-committed     | scan delete
          mysql      | repeatable read | read-committed     | scan delete
          mariadb    | repeatable read | read-committed     | scan delete
          h2         | serializable    | snapshot-isolation | scan delete
          mariadb, settings: {innodb_snapshot_isolation: ON} | repeatable read | snapshot-isolation | scan delete
          """)
  void levelDeterminesModelAndUseOfDeletes(
      String target, String level, String model, String disabledFeatures) throws IOException {
    String text =
        "target: {protocol: %s}\nisolation: %s\ndisabled_features: [scan]\n"
            .formatted(target, level);
    Campaign campaign =
        CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text));
    assertThat(campaign.model()).hasToString(model);
    assertThat(String.join(" ", campaign.search().disabledFeatures())).isEqualTo(disabledFeatures);
  }
}
