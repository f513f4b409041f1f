package isofarm.checker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.github.luben.zstd.Zstd;
import isofarm.base.InvalidInputException;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.format.FindingFormat;
import isofarm.history.format.HistoryFiles;
import isofarm.history.proof.Anomaly;
import isofarm.history.table.History;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mutated file is refused as invalid input, or gives a history whose proofs all verify. */
class ParserFuzzTest {
  private static final int MUTANT_COUNT = Integer.getInteger("isofarm.fuzz.mutants", 1500);
  private static final ConsistencyModel MODEL = ConsistencyModel.STRICT_SERIALIZABLE;
  private static final List<String> FRAGMENTS =
      List.of(
          "[",
          "]",
          "{",
          "}",
          "(",
          ")",
          "#",
          "#_",
          "#{",
          "\"",
          "\\",
          ";",
          ":",
          ",",
          "\n",
          " ",
          "nil",
          "null",
          "-",
          "N",
          "1",
          "2",
          "[]",
          ":w",
          ":r",
          ":append",
          ":info",
          "\0",
          "\u00ff",
          "2147483647",
          "99999999999999999999");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "../examples/jepsen-history.edn",
        "src/test/resources/isofarm/checker/registers.json",
        "../history/src/test/resources/format-1/history.jsonl",
        "../history/src/test/resources/format-1/case.json",
        "../history/src/test/resources/format-1/lost-update.finding"
      })
  void refusesOrChecksEveryMutant(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    boolean isCompressed = FindingFormat.hasFindingMagic(bytes);
    String text = new String(isCompressed ? Zstd.decompress(bytes, 1 << 16) : bytes, ISO_8859_1);
    int acceptedCount = 0;
    for (int seed = 0; seed < MUTANT_COUNT; seed++) {
      String mutant = mutateText(text, new SplittableRandom(seed));
      byte[] content = mutant.getBytes(ISO_8859_1);
      try {
        acceptedCount += checkContent(isCompressed ? Zstd.compress(content) : content) ? 1 : 0;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + ":\n" + mutant, e);
      }
    }
    System.out.printf("%s: %d of %d mutants accepted%n", file, acceptedCount, MUTANT_COUNT);
    assertThat(acceptedCount).isBetween(1, MUTANT_COUNT - 1);
  }

  private static boolean checkContent(byte[] content) {
    History history;
    try {
      history = HistoryFiles.readHistory(new ByteArrayInputStream(content));
    } catch (InvalidInputException | IOException e) {
      assertThat(e instanceof JsonProcessingException || e.getMessage() != null).isTrue();
      return false;
    }
    ProofVerifier verifier = ProofVerifier.forHistory(history);
    for (Anomaly anomaly : Checker.checkHistory(history, MODEL, 3).anomalies()) {
      assertThat(verifier.verifyProof(MODEL, anomaly)).as("%s", anomaly).isEmpty();
    }
    return true;
  }

  private static String mutateText(String source, SplittableRandom random) {
    StringBuilder text = new StringBuilder(source);
    for (int count = 1 + random.nextInt(3); count > 0 && !text.isEmpty(); count--) {
      int start = random.nextInt(text.length());
      int end = Math.min(text.length(), start + random.nextInt(1 << random.nextInt(8)));
      switch (random.nextInt(8)) {
        case 0 -> text.setLength(start);
        case 1 -> text.delete(start, end);
        case 2 -> text.insert(random.nextInt(text.length()), text.substring(start, end));
        case 3 -> text.setCharAt(start, (char) random.nextInt(256));
        case 4, 5 -> text.replace(start, end, FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
        default -> replaceNextDigit(text, start, Character.forDigit(random.nextInt(4), 10));
      }
    }
    return text.toString();
  }

  private static void replaceNextDigit(StringBuilder text, int start, char digit) {
    for (int index = start; index < text.length(); index++) {
      if (Character.isDigit(text.charAt(index))) {
        text.setCharAt(index, digit);
        return;
      }
    }
  }
}
