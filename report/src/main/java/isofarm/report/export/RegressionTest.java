package isofarm.report.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import isofarm.history.finding.Case;
import isofarm.history.format.CaseFormat;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.report.table.Resources;
import isofarm.report.text.CaseText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Renders a case as a test in Go, Rust or C++. The shim library runs a plain case in the test's
 * process, from a script with one line for each step. Any other case calls {@code isofarm replay}.
 */
final class RegressionTest {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{\\{(\\w+)}}");

  /** Matches the bytes that a script's word does not have literally. */
  private static final Pattern ENCODED_BYTE = Pattern.compile("[^\\w.,:/+$*@-]");

  /** Matches what could end a raw string. JSON has these characters only inside its strings. */
  private static final Pattern RAW_STRING_DELIMITER = Pattern.compile("[`#)]");

  private static final String REPLAY_COMMAND =
      "file=$(mktemp) && trap 'rm \"$file\"' EXIT && cat >\"$file\""
          + " && \"${ISOFARM:-isofarm}\" replay \"$file\" --campaign \"${ISOFARM_CAMPAIGN:?}\"";

  private RegressionTest() {}

  static String renderTest(Case exportedCase, String extension) {
    Set<Integer> decisiveSteps =
        ReproductionCriteria.findDecisiveSteps(exportedCase.counterexample());
    boolean isPlain = !decisiveSteps.isEmpty() && isPlain(exportedCase);
    Map<String, String> valuesByName =
        Map.of(
            "title",
            CaseText.describeCase(exportedCase).lines().findFirst().orElse("").replace('\\', '/'),
            "name",
            exportedCase.id().replaceAll("[^A-Za-z0-9]", "_"),
            "needs_order",
            Boolean.toString(ReproductionCriteria.needsCommitOrder(exportedCase.counterexample())),
            "timeout_millis",
            Long.toString(exportedCase.origin().target().statementTimeout().toMillis()),
            "command",
            REPLAY_COMMAND,
            "content",
            isPlain
                ? renderScript(exportedCase.counterexample().steps(), decisiveSteps)
                : escapeMatches(
                    RAW_STRING_DELIMITER,
                    "\\u%04x",
                    new String(CaseFormat.encodeCase(exportedCase), UTF_8)));
    String templateName = (isPlain ? "steps." : "replay.") + extension + ".template";
    return PLACEHOLDER
        .matcher(Resources.readText(RegressionTest.class, templateName))
        .replaceAll(
            match ->
                Matcher.quoteReplacement(Objects.requireNonNull(valuesByName.get(match.group(1)))));
  }

  /** Returns whether one run of the statements on any store of the build must show the failure. */
  private static boolean isPlain(Case exportedCase) {
    return exportedCase.origin().target().nodes() == 1
        && exportedCase.origin().target().alternatives().isEmpty()
        && exportedCase.replays().hits() == exportedCase.replays().runs()
        && exportedCase.counterexample().steps().stream().allMatch(RegressionTest::isPlain);
  }

  private static boolean isPlain(Step step) {
    return step.isRequest()
        && !step.raced()
        && !step.hasVerb(Verb.YIELDS)
        && !Reply.isRowCount(step.reply())
        && (!(step.reply() instanceof Reply.Failure) || Reply.isAborted(step.reply()));
  }

  /** Ends the transactions that the case leaves open, for which a fixed build may wait. */
  private static String renderScript(List<Step> steps, Set<Integer> decisiveSteps) {
    StringBuilder script = new StringBuilder();
    Set<Integer> openSessions = new TreeSet<>();
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      script.append("    ").append(step.session()).append(step.isBlocked() ? "* " : " ");
      script.append(encodeWords(step.request().listWords()));
      if (decisiveSteps.contains(index)) {
        script.append(" => ").append(encodeWords(listLines(step)));
      }
      script.append('\n').append(renderCompletions(steps, index));
      if (step.hasVerb(Verb.COMMIT)
          || step.hasVerb(Verb.ROLLBACK)
          || Reply.isAborted(step.reply())) {
        openSessions.remove(step.session());
      } else if (step.hasVerb(Verb.BEGIN)) {
        openSessions.add(step.session());
      }
    }
    openSessions.forEach(session -> script.append("    ").append(session).append(" ROLLBACK\n"));
    return script.toString();
  }

  /**
   * Returns a line for each blocked or aborted statement whose reply directly follows the step at
   * {@code index}. Its session runs that line after the statement, so the script waits there. A
   * fixed build need not abort the transaction, which the line must then end.
   */
  private static String renderCompletions(List<Step> steps, int index) {
    return IntStream.rangeClosed(0, index)
        .filter(earlier -> earlier + steps.get(earlier).delay() == index)
        .mapToObj(steps::get)
        .filter(step -> step.isBlocked() || Reply.isAborted(step.reply()))
        .map(
            step ->
                "    %d %s\n"
                    .formatted(step.session(), Reply.isAborted(step.reply()) ? "ROLLBACK" : "PING"))
        .collect(joining());
  }

  private static List<String> listLines(Step step) {
    return step.hasVerb(Verb.PUTIF) && step.reply() instanceof Reply.Value digits
        ? List.of(":" + digits.text())
        : listLines(step.reply());
  }

  /** Returns the RESP lines with which an equal reply starts. */
  private static List<String> listLines(Reply reply) {
    if (reply instanceof Reply.Value value) {
      return List.of("$" + value.text().length(), value.text());
    } else if (reply instanceof Reply.Rows rows) {
      List<String> lines = new ArrayList<>(List.of("*" + rows.keysAndValues().size()));
      rows.keysAndValues().forEach(text -> lines.addAll(listLines(new Reply.Value(text))));
      return lines;
    }
    return List.of(
        reply instanceof Reply.Nil ? "$-1" : Reply.isAborted(reply) ? "-ABORTED" : "+OK");
  }

  private static String encodeWords(List<String> words) {
    return words.stream()
        .map(word -> word.isEmpty() ? "%" : escapeMatches(ENCODED_BYTE, "%%%02X", word))
        .collect(joining(" "));
  }

  private static String escapeMatches(Pattern character, String codeFormat, String text) {
    return character
        .matcher(text)
        .replaceAll(
            match -> Matcher.quoteReplacement(codeFormat.formatted((int) match.group().charAt(0))));
  }
}
