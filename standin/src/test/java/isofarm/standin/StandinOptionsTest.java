package isofarm.standin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandinOptionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--port 65536 | --port must be an integer",
        "--port -1 | --port must be an integer",
        "--port | --port must be an integer",
        "--engine mvcc | --engine must be",
        "--bug lost-update, | unknown --bug",
        "--engine snapshot --bug write-skew | needs --engine serializable",
        "--features scan,none | unknown feature",
        "--drift 101 | --drift must be a percentage",
        "--drift NaN | --drift must be a percentage",
        "--start-delay 30 | --start-delay must be a duration",
        "--verbose | unknown option",
        "--data-dir | --data-dir must"
      })
  void invalidArgumentsNameTheOption(String arguments, String expectedMessage) {
    assertThatThrownBy(() -> parseOptions(arguments))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"500us, 500000", "100MS, 100000000", "90s, 90000000000", "1.5h, 5400000000000"})
  void parsesDurations(String text, long expectedNanos) throws UsageException {
    assertThat(parseOptions("--start-delay=" + text).noise.startDelayNanos)
        .isEqualTo(expectedNanos);
  }

  @Test
  void buildIdentifierDependsOnBehaviorOnly() throws UsageException {
    List<String> identifiers = new ArrayList<>();
    for (String arguments :
        List.of(
            "--engine serializable",
            "--engine snapshot",
            "--bug lost-update",
            "--bug lost-update,read-skew",
            "--drift 3",
            "--statement-delay 1ms")) {
      identifiers.add(parseOptions(arguments).computeBuildIdentifier());
    }
    assertThat(identifiers)
        .doesNotHaveDuplicates()
        .allMatch(identifier -> identifier.matches("standin-[0-9a-f]+"));
    assertThat(parseOptions("--bug read-skew --port 7 --bug lost-update").computeBuildIdentifier())
        .isEqualTo(identifiers.get(3));
  }

  private static StandinOptions parseOptions(String arguments) throws UsageException {
    return StandinOptions.parseArguments(arguments.split(" "));
  }
}
