package isofarm.target.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Secrets;
import isofarm.config.TargetSpec;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each line of these secrets is too short to be masked on its own. */
class MultiLineSecretTest {
  private static final String SECRET = "hidden1\nhidden2\nhidden3\nhidden4";
  private static final String FIRST_LINE = "==1==ERROR: AddressSanitizer: SEGV on address 0x0\n";

  private static UnaryOperator<String> createMask(String secret) {
    return Secrets.createLogMask(
        TargetSpec.forCommand(List.of("server", "{secret:KEY}", "{secret:OTHER}")),
        Map.of("KEY", secret, "OTHER", "hidden1-other-value"));
  }

  private static String readReports(String secret, String output) {
    LogTail log = new LogTail(createMask(secret));
    byte[] bytes = output.getBytes(UTF_8);
    log.appendOutput(bytes, bytes.length);
    return log.appendReports("");
  }

  @Test
  void secretThatTheLineLimitTruncatesIsMasked() {
    assertThat(readReports(SECRET, FIRST_LINE + "x\n".repeat(296) + SECRET + "\n"))
        .contains("{secret:KEY}")
        .doesNotContain("hidden");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hidden1\r\nhidden2", "hidden1\rhidden2", "hidden\r"})
  void secretWithACarriageReturnIsMasked(String secret) {
    assertThat(readReports(secret, FIRST_LINE + secret + "\nSUMMARY: end\r\n"))
        .contains("{secret:KEY}")
        .doesNotContain("hidden", "\r");
  }

  @Test
  void secretThatTheCapacityTruncatesIsMasked() {
    LogTail log = new LogTail(createMask(SECRET));

    log.appendNote(SECRET + "\n" + "x".repeat(LogTail.CAPACITY - SECRET.length()));

    assertThat(createMask(SECRET).apply(log.readText()))
        .contains("{secret:KEY}")
        .doesNotContain("hidden");
  }

  @Test
  void linesThatOverlapAnotherSecretDoNotRevealIt() {
    assertThat(createMask(SECRET).apply("a hidden4\nhidden1-other-value b"))
        .isEqualTo("a {secret:KEY} b");
  }

  @Test
  void shortSequenceOfLinesIsNotMasked() {
    assertThat(createMask("{\nhidden1\n}").apply("}\n}\n")).isEqualTo("}\n}\n");
  }

  @Test
  void longSequenceOfLinesIsMasked() {
    assertThat(createMask(SECRET).apply("hidden2\r\n".repeat(20_000)))
        .isEqualTo("{secret:KEY}\r\n");
  }
}
