package isofarm.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlternativeSettingsTest {
  @TempDir private Path directory;

  private Campaign readCampaign(String target) throws IOException {
    return CampaignFile.readCampaign(
        Files.writeString(
            directory.resolve("c.yaml"), "target: {" + target + "}\nisolation: repeatable-read"));
  }

  @Test
  void seedsDrawEveryCombinationAndFixTheirValues() throws IOException {
    TargetSpec target =
        readCampaign(
                "command: ['{port}', '-{setting:a}{setting:b}{setting:c}'], settings: {a: [1, 2], b: [x, y], c: z}")
            .target();

    assertThat(
            LongStream.range(0, 32)
                .mapToObj(seed -> target.drawSettings(seed).substituteSettings().get(1)))
        .containsOnly("-1xz", "-1yz", "-2xz", "-2yz");
    assertThat(LongStream.range(0, 32))
        .allMatch(
            seed ->
                Secrets.hideSecrets(target).drawSettings(seed).equals(target.drawSettings(seed)));
  }

  @Test
  void anotherBuildGetsTheRecordedValuesOfAlternativesOnly() throws IOException {
    TargetSpec recorded = readCampaign("protocol: h2, settings: {a: [1, 2], b: 1, c: 1}").target();
    TargetSpec other =
        readCampaign("protocol: h2, settings: {a: 3, b: [3, 4], c: 3, d: [3, 4]}").target();

    assertThat(other.withSettingsOf(recorded).settings())
        .isEqualTo(Map.of("a", "1", "b", "1", "c", "3", "d", "3"));
  }

  @Test
  void storedBuildRunsOnlyWithItsOwnValues() throws IOException {
    TargetSpec recorded =
        readCampaign("protocol: h2, settings: {a: [1, 2], b: 1, c: 4, e: [1, 2], f: [4, 3]}")
            .target();
    TargetSpec stored =
        readCampaign("protocol: h2, settings: {a: 3, b: [3, 4], c: [3, 4], d: [3, 4], f: [3, 4]}")
            .target();

    assertThat(stored.withSettingsOf(recorded.restrictSettingsTo(stored)).settings())
        .isEqualTo(Map.of("a", "3", "b", "3", "c", "4", "d", "3", "f", "4"));
  }

  @Test
  void defaultModelHoldsUnderEachValue() throws IOException {
    assertThat(
            readCampaign("protocol: mariadb, settings: {innodb_snapshot_isolation: [ON, OFF]}")
                .model())
        .isEqualTo(ConsistencyModel.READ_COMMITTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "command: ['{port}', '-{setting:a}'] | has no value for {setting:a}",
        "command: ['{port}'], settings: {a: [1, 2]} | command does not contain {setting:a}",
        "protocol: h2, settings: {a: 1}, env: {A: '{setting:a}'} | applies only to command",
        "protocol: h2, settings: {a: []} | c.yaml:1: target.settings: expected at least one value",
        "protocol: h2, settings: {password: [x, y]} | write its credentials as {secret:NAME}",
        "protocol: h2, settings: {a: [1, 2, 3, 4, 5], b: [1, 2, 3, 4], c: [1, 2, 3, 4]} | got 80"
      })
  void rejectsInvalidSettings(String target, String message) {
    assertThatThrownBy(() -> readCampaign(target))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message);
  }
}
