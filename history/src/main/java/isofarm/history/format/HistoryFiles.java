package isofarm.history.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import isofarm.history.jepsen.JepsenReader;
import isofarm.history.jepsen.TextColumns;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.history.step.StepParser;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Reads a history in any supported format, which it recognizes from the content. */
public final class HistoryFiles {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int PREFIX_BYTES = 4096;
  private static final String GZIP_MAGIC = "\u001f\u008b";
  private static final String JEPSEN_STORE_MAGIC = "JEPSEN";
  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

  /** In EDN, {@code #} also starts a tag, which a brace follows on the same line. */
  private static final Pattern COMMENT_LINE =
      Pattern.compile("(?md)^[ \\t]*#(?:[# \\t].*|[^{\\n]*)$");

  private static final Pattern JSON_START = Pattern.compile("[\\s\\[]*\\{\\s*\"[^\"]*\"\\s*:");
  private static final Pattern STEP_FIELD = Pattern.compile("\"(format|request|anomaly)\"\\s*:");
  private static final Pattern FORMAT_FIELD = Pattern.compile("\"format\"\\s*:");
  private static final Pattern JEPSEN_FIELD =
      Pattern.compile("\"type\"\\s*:\\s*\":?(invoke|ok|fail|info)\"");

  private HistoryFiles() {}

  /**
   * Reads a history, case or finding file, or a history of Jepsen or PolySI; each plain or gzip.
   */
  public static History readHistory(Path file) {
    return InputFiles.readFile(
        file,
        () -> {
          try (InputStream input = Files.newInputStream(file)) {
            // The file's own stream seeks in available(), which fails on a pipe.
            return readHistory(
                new FilterInputStream(input) {
                  @Override
                  public int available() {
                    return 0;
                  }
                });
          }
        });
  }

  /** Reads like {@link #readHistory(Path)}; the messages of its errors have no file name. */
  public static History readHistory(InputStream source) throws IOException {
    InputStream input = new BufferedInputStream(source, BUFFER_BYTES);
    if (peekPrefix(input).startsWith(GZIP_MAGIC)) {
      input = new BufferedInputStream(new GzipMembers(input), BUFFER_BYTES);
    }
    if (peekPrefix(input).startsWith(BYTE_ORDER_MARK)) {
      input.skipNBytes(BYTE_ORDER_MARK.length());
    }
    String rawPrefix = peekPrefix(input);
    String prefix = COMMENT_LINE.matcher(rawPrefix).replaceAll("");
    if (FindingFormat.hasFindingMagic(rawPrefix.getBytes(ISO_8859_1))) {
      return StepTabulator.tabulateSteps(
          FindingFormat.decodeFinding(input.readAllBytes()).counterexample().steps());
    } else if (prefix.startsWith(JEPSEN_STORE_MAGIC)) {
      throw new InvalidInputException(
          "this is Jepsen's binary test file; check history.edn or history.txt of the same directory");
    } else if (PolySiReader.matchesPrefix(prefix)) {
      return PolySiReader.readHistory(input);
    } else if (TextColumns.matchesPrefix(prefix)) {
      return JepsenReader.readText(input);
    } else if (!JSON_START.matcher(prefix).lookingAt()) {
      return JepsenReader.readEdn(input);
    } else if (STEP_FIELD.matcher(prefix).find() && !JEPSEN_FIELD.matcher(prefix).find()) {
      List<Step> steps = ScheduleFormat.readHistory(input);
      validateClearSteps(steps);
      // Only isofarm's own files, which state a format, record when each raced reply arrived.
      return StepTabulator.tabulateSteps(
          FORMAT_FIELD.matcher(prefix).find() ? steps : StepParser.delayRacedSteps(steps));
    }
    return JepsenReader.readJson(input);
  }

  /**
   * A clear step may or may not have emptied the store, so no later step may read an earlier key.
   */
  private static void validateClearSteps(List<Step> steps) {
    NavigableSet<String> clearedKeys = new TreeSet<>();
    int clearIndex = 0;
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (step.action() instanceof Action.Clear) {
        steps.subList(clearIndex, index).stream()
            .filter(
                each ->
                    each.isOperation()
                        && each.request().verb().isWrite()
                        && !each.request().verb().hasRange())
            .forEach(write -> clearedKeys.add(write.request().first()));
        clearIndex = index;
      } else if (step.isOperation()) {
        String key = clearedKeys.ceiling(step.request().first());
        if (key != null && step.request().coversKey(key)) {
          throw new InvalidInputException(
              "steps[%d] uses key '%s', which was written before the clear at steps[%d]; check the two parts as separate files"
                  .formatted(index, key, clearIndex));
        }
      }
    }
  }

  private static String peekPrefix(InputStream input) throws IOException {
    input.mark(PREFIX_BYTES);
    String prefix = new String(input.readNBytes(PREFIX_BYTES), ISO_8859_1);
    input.reset();
    return prefix;
  }
}
