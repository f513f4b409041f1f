package isofarm.cli.replay;

import static isofarm.report.table.ControlCharacters.escapeLine;
import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Case;
import isofarm.shrinker.retest.CaseMigration;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Questions on standard error, answered on standard input. */
public final class Terminal {
  private static final BufferedReader INPUT =
      new BufferedReader(new InputStreamReader(System.in, UTF_8));

  private Terminal() {}

  /** Returns the answer to {@code prompt}, or null at the end of the input. */
  static @Nullable String readAnswer(String prompt) throws IOException {
    System.err.print(prompt);
    System.err.flush();
    String answer = INPUT.readLine();
    if (answer == null) {
      System.err.println();
    }
    return answer;
  }

  /**
   * Shows everything that a stored target would run, and asks unless {@code isApproved}. A case
   * file can come from anyone, and its command runs with the user's rights.
   *
   * @throws InvalidInputException if the user does not agree
   */
  public static void approveTarget(TargetSpec spec, boolean isApproved) throws IOException {
    System.err.println("The stored target is:");
    printField("protocol", spec.protocol());
    printField("command", spec.command());
    printField("directory", spec.directory());
    printField("bundle", spec.bundle());
    printField("jdbc", spec.jdbc());
    printField("env", spec.env());
    printField("bin_dir", spec.binDir());
    printField("settings", spec.settings());
    if (isApproved) {
      return;
    }
    String answer = readAnswer("Start it? [y/N] ");
    if (answer == null || !Set.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT))) {
      throw new InvalidInputException(
          "the stored command was not started; pass --yes to start it, or name a target with"
              + " --campaign");
    }
  }

  private static void printField(String name, @Nullable Object value) throws IOException {
    String json = Json.MAPPER.writeValueAsString(value);
    if (!Set.of("null", "[]", "{}").contains(json)) {
      System.err.println("  " + name + ": " + escapeLine(json));
    }
  }

  /** Warns if {@code campaign} has another isolation level or model than one of {@code cases}. */
  public static void warnOfChangedModel(List<Case> cases, Campaign campaign) {
    cases.stream()
        .filter(
            each ->
                new CaseMigration(each, campaign.isolation(), campaign.model())
                    .changesLevelOrModel())
        .map(each -> each.origin().isolation() + " and " + each.origin().model())
        .distinct()
        .forEach(
            recorded ->
                System.err.printf(
                    "warning: using isolation %s and model %s of --campaign instead of the recorded %s%n",
                    campaign.isolation(), campaign.model(), recorded));
  }
}
