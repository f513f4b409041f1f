package isofarm.shrinker;

import isofarm.config.IsolationLevel;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Schedules as text: {@code SESSION REQUEST}, separated by semicolons or line breaks. */
public final class Scripts {
  static final String LOST_UPDATE =
      "1 GET account; 2 GET account; 2 PUT account 70; 2 COMMIT; 1 PUT account 80; 1 COMMIT\n";

  private Scripts() {}

  /** A data statement outside a transaction gets a BEGIN before it. Every reply is OK. */
  public static List<Step> parseScript(String script, IsolationLevel isolation) {
    List<Step> steps = new ArrayList<>();
    Set<Integer> openSessions = new HashSet<>();
    for (String statement : script.strip().split("\\s*[;\n]\\s*", -1)) {
      String[] words = (statement + "  ").split(" ", -1);
      int session = Integer.parseInt(words[0]);
      Verb verb = Verb.valueOf(words[1]);
      if ((verb == Verb.BEGIN || verb.isOperation()) && openSessions.add(session)) {
        steps.add(
            new Step(session, new Request(Verb.BEGIN, isolation.toString(), ""), Reply.OK, 0));
      } else if (verb == Verb.COMMIT || verb == Verb.ROLLBACK) {
        openSessions.remove(session);
      }
      if (verb != Verb.BEGIN) {
        String condition = String.join(" ", List.of(words).subList(4, words.length)).strip();
        steps.add(
            new Step(session, new Request(verb, words[2], words[3], condition, 0), Reply.OK, 0));
      }
    }
    return steps;
  }

  /** Returns {@code steps} in the same notation, with explicit BEGINs. */
  public static String formatScript(List<Step> steps) {
    return steps.stream()
        .map(
            step ->
                step.session() + " " + (step.hasVerb(Verb.BEGIN) ? "BEGIN" : formatAction(step)))
        .collect(Collectors.joining("; "));
  }

  private static String formatAction(Step step) {
    return step.isRequest()
        ? String.join(" ", step.request().listWords())
        : step.action().toString();
  }

  /** Returns {@code count} committed transactions on sessions 8 and 9 and keys of their own. */
  static String createFiller(String name, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                "S GET K; S PUT K V; S GET other; S COMMIT\n"
                    .replace("S ", (8 + index % 2) + " ")
                    .replace(" K", " " + name + index % 7)
                    .replace(" V", " " + name + index))
        .collect(Collectors.joining());
  }
}
