package isofarm.history.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationFormatTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SCAN a z REVERSE",
        "SCAN a z LIMIT 3",
        "SCAN a z REVERSE LIMIT 3",
        "DELETERANGE a z",
        "SAVEPOINT s",
        "ROLLBACKTO s",
        "PUTIF x 1 2",
        "PUTIF x  2"
      })
  void requestSurvivesBothStoredFormsAndNeedsFormat5(String text) throws Exception {
    List<String> words = List.of(text.split(" "));
    Step step = new Step(1, Request.parseWords(words, 7), Reply.OK, 0);

    assertThat(step.request().listWords()).isEqualTo(words);
    assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(step), Step.class))
        .isEqualTo(step);
    assertThat(StepCodec.decodeSteps(StepCodec.encodeSteps(List.of(step)))).containsExactly(step);
    assertThat(FormatVersion.chooseVersion(List.of(step))).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SCAN a z LIMIT",
        "SCAN a z LIMIT 0",
        "SCAN a z LIMIT 1 REVERSE",
        "SCAN a z LIMIT 9999999999",
        "PUTIF x 1"
      })
  void refusesMalformedArguments(String text) {
    List<String> words = List.of(text.split(" "));
    assertThatThrownBy(() -> Request.parseWords(words, 0))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith(words.get(0) + " takes ");
  }
}
