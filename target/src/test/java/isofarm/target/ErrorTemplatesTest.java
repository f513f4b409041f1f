package isofarm.target;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ErrorTemplatesTest {
  private final ErrorTemplates templates = new ErrorTemplates();
  private final Random random = new Random(1);

  private Set<String> addFlood(String format, int valueCount) {
    return Stream.generate(
            () -> format.formatted(random.nextInt(valueCount), random.nextInt(valueCount)))
        .limit(5_000)
        .map(text -> templates.generalizeText("GET", text))
        .collect(Collectors.toSet());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ERR page read failed: %d", "ERR cannot link s%x to s%x"})
  void floodHasFewKeys(String format) {
    assertThat(addFlood(format, 1_000_000)).hasSizeLessThan(12);
  }

  @Test
  void numberWithFewValuesHasBoundedKeys() {
    assertThat(addFlood("ERR page read failed: %d", 900)).hasSize(33);
  }

  @Test
  void onlyOccurrenceOfAnotherErrorStaysDistinctDuringAFlood() {
    addFlood("ERR segment s%x", 1_000_000);

    for (String text :
        List.of("ERR checksum mismatch", "ERR index corrupt", "ERR segment is lost")) {
      assertThat(templates.generalizeText("GET", text)).isEqualTo(text);
    }
  }

  @Test
  void wordInPlaceOfTheNumberOfAFloodStaysDistinct() {
    addFlood("ERR segment %d", 1_000_000);

    for (String text : List.of("ERR segment corrupt", "ERR segment missing")) {
      assertThat(templates.generalizeText("GET", text)).isEqualTo(text);
    }
  }

  @Test
  void floodOfNumbersAndWordsHasFewKeys() {
    assertThat(addFlood("ERR segment %x", 1_000_000)).hasSizeLessThan(24);
  }

  @Test
  @ExpectedToFail(value = "rare-error-in-a-flood", withExceptions = AssertionError.class)
  void wordInPlaceOfTheNameOfAFloodStaysDistinct() {
    addFlood("ERR segment s%x", 1_000_000);

    assertThat(templates.generalizeText("GET", "ERR segment corrupt"))
        .isEqualTo("ERR segment corrupt");
  }

  @Test
  void constantCodeWithTheTemplateOfAFloodBecomesDistinctWhenItRecurs() {
    addFlood("ERR failed: %d", 1_000_000);

    assertThat(templates.generalizeText("GET", "ERR failed: 5200")).isEqualTo("ERR failed: {any}");
    assertThat(templates.generalizeText("GET", "ERR failed: 5200")).isEqualTo("ERR failed: 5200");
  }
}
