package isofarm.history.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InvalidInputException;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StepFileReaderTest {
  /** Enough steps for more chunks than can be pending at once. */
  private static final int STEP_COUNT = 60_000;

  private static final List<Step> EXPECTED_STEPS =
      IntStream.range(0, STEP_COUNT)
          .mapToObj(
              index ->
                  new Step(
                      index % 7,
                      new Request(Verb.GET, "k" + index % 50, ""),
                      new Reply.Value("}\n{" + index),
                      0))
          .toList();

  private static String formatSteps(String separator) {
    return IntStream.range(0, STEP_COUNT)
        .mapToObj(
            index ->
                "{\"session\":%d,\"request\":[\"GET\",\"k%d\"],\"reply\":\"}\\n{%d\"}"
                    .formatted(index % 7, index % 50, index))
        .collect(joining(separator));
  }

  private static List<Step> readSteps(String text) throws IOException {
    return StepFileReader.readSteps(new ByteArrayInputStream(text.getBytes(UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\n\n", " "})
  void readsLongHistoryInOrder(String separator) throws IOException {
    assertThat(readSteps("\ufeff{\"format\":1}\n" + formatSteps(separator)))
        .isEqualTo(EXPECTED_STEPS);
  }

  @Test
  void refusesAnEndlessStringWithItsLine() {
    String start = formatSteps("\n") + "\n{\"session\":1,\"reply\":\"";
    InputStream endless =
        new InputStream() {
          @Override
          public int read() {
            return 'x';
          }

          @Override
          public int read(byte[] target, int offset, int length) {
            Arrays.fill(target, offset, offset + length, (byte) 'x');
            return length;
          }
        };
    InputStream input =
        new SequenceInputStream(new ByteArrayInputStream(start.getBytes(UTF_8)), endless);

    assertThatThrownBy(() -> StepFileReader.readSteps(input))
        .hasMessageStartingWith("line " + (EXPECTED_STEPS.size() + 1) + ": String value length");
  }

  @Test
  void doesNotSplitAnArrayOfSteps() throws IOException {
    assertThat(readSteps("[\n" + formatSteps(",\n") + "\n]")).isEqualTo(EXPECTED_STEPS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"session":1,"request":["COMMIT"]}                  | no field 'reply'
          {}                                                  | expected a step object, got {}
          {"session":-1}                                      | a non-negative integer as session, got -1
          {"session":4294967297}                              | a non-negative integer as session
          {"session":1,"request":["GET",7],"reply":null}      | only strings in the array, got 7
          {"session":1,"request":["COMMIT"],"reply":{"x":1}}  | as reply, got {"x":1}
          {"blocked":"yes"}                                   | true or false as blocked
          {"sesion":1}                                        | unknown step field 'sesion'
          {"session":1,}                                      | Unexpected character
          7                                                   | expected a step object, got 7
          """)
  void namesTheLineOfTheFirstErrorInALateChunk(String line, String expectedCause) {
    String text = formatSteps("\r\n") + "\r\n" + line + "\r\n" + formatSteps("\r\n") + "\r\n{";

    assertThatThrownBy(() -> readSteps(text))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith("line " + (STEP_COUNT + 1) + ": ")
        .hasMessageContaining(expectedCause);
  }
}
