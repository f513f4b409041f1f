package isofarm.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InvalidInputException;
import isofarm.config.sql.JdbcDialect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JdbcSectionTest {
  @TempDir Path directory;

  @Test
  void statementWithoutAValueTurnsItsFeatureOff() throws IOException {
    JdbcSpec spec =
        readTarget(
                "protocol: jdbc, driver: a.jar, url: 'jdbc:x:{data_dir}', statements: {append: }")
            .jdbc();

    assertThat(JdbcDialect.forSpec(spec).statements()).containsEntry("append", "");
  }

  @Test
  void campaignOverridesStatementsAndAddsAbortErrors() throws IOException {
    JdbcSpec spec =
        readTarget(
                "protocol: jdbc, driver: a.jar, url: 'jdbc:x:{data_dir}', abort_errors: BUSY, statements: {Get-For-Update: LOCK $key, scan: ''}")
            .jdbc();
    JdbcDialect dialect = JdbcDialect.forSpec(spec);

    assertThat(spec.driver()).containsExactly("a.jar");
    assertThat(dialect.statements())
        .containsEntry("get_for_update", "LOCK $key")
        .containsEntry("scan", "")
        .containsKey("get");
    assertThat(List.of("40001", "23505", "BUSY"))
        .allMatch(error -> error.matches(dialect.abortErrors()));
    assertThat("40003").as("statement completion unknown").doesNotMatch(dialect.abortErrors());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      jdbc, url: 'jdbc:x:mem:a' | target.driver: required
      jdbc, driver: a.jar | missing required key 'target.url'
      jdbc, driver: a.jar, url: 'x:mem:a' | starts with jdbc:
      jdbc, driver: a.jar, url: 'jdbc:x:file.db' | all instances would share
      jdbc, driver: a.jar, url: 'jdbc:x://127.0.0.1:{port}/a' | all instances would share
      jdbc, driver: a.jar, url: 'jdbc:x:', statements: {put: a} | unknown key 'target.statements.put'
      jdbc, driver: a.jar, url: 'jdbc:x:', statements: {get: ''} | must not be empty
      jdbc, driver: a.jar, url: 'jdbc:x:', abort_errors: '(' | invalid regular expression
      jdbc, driver: a.jar, url: 'jdbc:x:', abort_errors: 'a*' | matches every error
      h2, url: 'jdbc:x:' | applies only to protocol jdbc
      """)
  void invalidTargetNamesTheCause(String keys, String expectedMessage) {
    assertThatThrownBy(() -> readTarget("protocol: " + keys))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "derby, 40XL1 lock timeout, true",
    "derby, 40XT0 internal error, false",
    "derby, 40XD0 container closed, false",
    "duckdb, null Constraint Error: duplicate key, true",
    "duckdb, null INTERNAL Error: Failed to append: Constraint Error: duplicate key, false"
  })
  void internalErrorIsNoAbort(String engine, String error, boolean expected) throws IOException {
    JdbcSpec spec =
        readTarget("protocol: jdbc, driver: a.jar, url: 'jdbc:" + engine + ":{data_dir}'").jdbc();
    assertThat(Pattern.compile(JdbcDialect.forSpec(spec).abortErrors()).matcher(error).find())
        .isEqualTo(expected);
  }

  private TargetSpec readTarget(String keys) throws IOException {
    return CampaignFile.readCampaign(
            Files.writeString(
                directory.resolve("c.yaml"), "target: {" + keys + "}\nisolation: serializable"))
        .target();
  }
}
