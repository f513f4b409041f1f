package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchCoverageTest {
  private static final String CAMPAIGN =
      """
      isolation: serializable
      model: snapshot-isolation
      disabled_features: []
      faults: [kill, pause]
      target:
        command: [server, '{port}', '{data_dir}', '{node}', '{setting:cache}']
        nodes: 3
        settings: {cache: [1MB, 2MB]}
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "snapshot-isolation,read-committed",
    "serializable,snapshot-isolation",
    "[],[scan]",
    "nodes: 3,nodes: 2",
    "'kill, pause',kill",
    "2MB,4MB"
  })
  void restrictedCampaignDoesNotCoverTheOriginal(String value, String replacement)
      throws IOException {
    Campaign first = readCampaign(CAMPAIGN);
    Campaign restricted = readCampaign(CAMPAIGN.replace(value, replacement));

    assertThat(
            SearchCoverage.coversGuarantees(first, first)
                && SearchCoverage.coversSearch(first.search(), first.search()))
        .isTrue();
    assertThat(
            SearchCoverage.coversGuarantees(restricted, first)
                && SearchCoverage.coversSearch(restricted.search(), first.search()))
        .isFalse();
  }

  private Campaign readCampaign(String text) throws IOException {
    return CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text));
  }
}
