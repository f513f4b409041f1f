package isofarm.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.Protocol;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.List;

/** Builds cases from lines of the form {@code SESSION REQUEST [-> REPLY] [~DELAY] [:: SQL]}. */
public final class Cases {
  /** Markup, a terminal escape sequence and string delimiters, as a target might return them. */
  public static final String SPECIAL_TEXT = "</pre><b/id=markup>\u001b[2J\"\"\"\\`|&";

  public static final String LOST_UPDATE =
      """
      1 BEGIN snapshot-isolation
      2 BEGIN snapshot-isolation
      1 GET x -> nil
      2 GET x -> nil
      1 PUT x 1
      2 PUT x 2 ~1
      1 COMMIT
      2 COMMIT
      """;

  public static final String WRITE_SKEW =
      """
      1 BEGIN serializable
      2 BEGIN serializable
      1 GET x -> nil
      2 GET y -> nil
      1 PUT y 1
      2 PUT x 2
      1 COMMIT
      2 COMMIT
      """;

  private Cases() {}

  public static Case createCase(String id, String schedule) {
    return createCase(id, parseSteps(schedule), Protocol.RESP, "build-1");
  }

  public static Case createCase(String id, List<Step> steps, Protocol protocol, String targetText) {
    return createCase(id, steps, protocol, targetText, ConsistencyModel.SERIALIZABLE);
  }

  public static Case createCase(
      String id, List<Step> steps, Protocol protocol, String targetText, ConsistencyModel model) {
    ObjectNode target =
        Json.MAPPER.valueToTree(TargetSpec.forCommand(List.of("./server", "{port}")));
    RunOrigin origin =
        new RunOrigin(
            7,
            Json.MAPPER.createObjectNode(),
            targetText,
            Json.MAPPER.convertValue(target.put("protocol", protocol.toString()), TargetSpec.class),
            IsolationLevel.SERIALIZABLE,
            model);
    return new Case(
        id,
        "group-" + id,
        origin,
        new Counterexample(steps, Checker.checkSteps(steps, model).anomalies().get(0)),
        Label.CONFIRMED,
        new ReplayCounts(20, 20),
        new Minimality(0.5, 1e-6),
        3.1,
        "log of " + targetText);
  }

  public static List<Step> parseSteps(String schedule) {
    return schedule.lines().map(Cases::parseStep).toList();
  }

  private static Step parseStep(String line) {
    String[] stepAndSql = line.split(" :: ", 2);
    String[] stepAndDelay = stepAndSql[0].split(" ~", 2);
    String[] requestAndReply = stepAndDelay[0].split(" -> ", 2);
    String[] words = (requestAndReply[0] + "  ").split(" ", -1);
    Request request =
        words.length > 4 && !words[4].isEmpty()
            ? Request.parseWords(List.of(words).subList(1, words.length - 2), 0)
            : new Request(Verb.valueOf(words[1]), words[2], words[3]);
    return new Step(
        Integer.parseInt(words[0]),
        request,
        requestAndReply.length == 1 ? Reply.OK : parseReply(requestAndReply[1]),
        stepAndDelay.length == 1 ? 0 : Integer.parseInt(stepAndDelay[1]),
        false,
        stepAndSql.length == 1 ? null : stepAndSql[1]);
  }

  private static Reply parseReply(String text) {
    return switch (text.charAt(0)) {
      case '+' -> new Reply.Status(text.substring(1));
      case '-' -> new Reply.Failure(text.substring(1));
      default -> text.equals("nil") ? Reply.NIL : new Reply.Value(text);
    };
  }
}
