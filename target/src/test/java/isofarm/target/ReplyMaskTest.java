package isofarm.target;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Secrets;
import isofarm.config.TargetSpec;
import isofarm.history.step.Reply;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplyMaskTest {
  private static ReplyMask createMask(String secret) {
    return new ReplyMask(
        Secrets.createLogMask(
            TargetSpec.forCommand(List.of("server", "{secret:KEY}")), Map.of("KEY", secret)));
  }

  @ParameterizedTest
  @CsvSource({
    "hunter, ABORTED no login with hunter, ABORTED no login with {secret:KEY}",
    "pässword, ERR pÃ¤ssword Ã¤, ERR {secret:KEY} Ã¤",
    "ABORTED, ABORTED conflict, ABORTED {secret:KEY} conflict",
    "ERRATIC-key, ERRATIC-key, ERR {secret:KEY}",
    "hunter, ERR ÿ, ERR ÿ"
  })
  void errorKeepsItsClassWithoutTheSecret(String secret, String text, String expectedText) {
    assertThat(createMask(secret).maskReply(new Reply.Failure(text)))
        .isEqualTo(new Reply.Failure(expectedText));
  }

  @Test
  void onlyAStatusOutsideTheProtocolIsMasked() {
    ReplyMask mask = createMask("1");

    assertThat(mask.maskReply(Reply.ROW_DELETED)).isEqualTo(Reply.ROW_DELETED);
    assertThat(mask.maskReply(new Reply.Status("key 1")))
        .isEqualTo(new Reply.Status("key {secret:KEY}"));
  }

  @Test
  void maskedPathKeepsTheTemplateOfStoredCases() {
    String text = "ERR cannot open /opt/data now";

    assertThat(ErrorTexts.maskValues(createMask("/opt/data").maskText(text)))
        .isEqualTo(ErrorTexts.maskValues(text));
  }
}
