package isofarm.checker;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Parses histories such as {@code 1:r:x 2:w:x:5 2:c 1:r:x:5 1:c}. A token is the session, a verb
 * and its arguments: r (key, result), l (locking read), w, a (key, element), d, s (start, end,
 * rows), c (commit), u (unknown commit), x (rollback). w0 and d0 affect no row. A scan is reverse
 * as rs, has the limit 1 as ls, and both as rls. dr is a range delete, sp and to set and roll back
 * to a savepoint, and if1 and if0 are a PUTIF (key, expected, value) with that reply. BEGIN is
 * implicit, except that b (level) begins at a weaker level, and level (name) at the run's own. The
 * other actions are n (connect to a node) and, in session 0, q (quiet milliseconds), kill (node)
 * and start (node).
 */
final class Notation {
  private static final Map<String, IntFunction<Action>> ACTIONS =
      Map.of(
          "n",
          Action.Connect::new,
          "q",
          Action.Quiesce::new,
          "kill",
          Action.Kill::new,
          "start",
          Action.Start::new);

  private Notation() {}

  static List<Step> parseSteps(String text) {
    List<Step> steps = new ArrayList<>();
    Set<Integer> openSessions = new HashSet<>();
    for (String token : text.strip().split("\\s+", -1)) {
      List<String> parts = List.of(token.split(":", -1));
      int session = Integer.parseInt(parts.get(0));
      IntFunction<Action> action = ACTIONS.get(parts.get(1));
      if (action != null) {
        steps.add(new Step(session, action.apply(Integer.parseInt(parts.get(2))), Reply.OK, 0));
        continue;
      } else if (parts.get(1).equals("b")) {
        openSessions.add(session);
        TransactionMode mode =
            new TransactionMode(parts.get(2), false, ConsistencyModel.parseName(parts.get(2)));
        steps.add(new Step(session, mode.toRequest(), Reply.OK, 0));
        continue;
      } else if (parts.get(1).equals("level")) {
        openSessions.add(session);
        steps.add(new Step(session, new Request(Verb.BEGIN, parts.get(2), ""), Reply.OK, 0));
        continue;
      } else if (openSessions.add(session)) {
        steps.add(new Step(session, new Request(Verb.BEGIN, "serializable", ""), Reply.OK, 0));
      }
      Step step = parseStep(session, parts.get(1), parts.subList(2, parts.size()));
      steps.add(step);
      if (!step.request().verb().isOperation()) {
        openSessions.remove(session);
      }
    }
    return steps;
  }

  private static Step parseStep(int session, String verb, List<String> arguments) {
    String first = arguments.isEmpty() ? "" : arguments.get(0);
    String second = arguments.size() < 2 ? "" : arguments.get(1);
    Request request =
        switch (verb) {
          case "r" -> new Request(Verb.GET, first, "");
          case "l" -> new Request(Verb.GETFORUPDATE, first, "");
          case "w", "w0" -> new Request(Verb.PUT, first, second);
          case "a" -> new Request(Verb.APPEND, first, second + ",");
          case "d", "d0", "d1" -> new Request(Verb.DELETE, first, "");
          case "s" -> new Request(Verb.SCAN, first, second);
          case "rs", "ls", "rls" ->
              new Request(Verb.SCAN, first, second)
                  .withScanOptions(
                      new ScanOptions(verb.startsWith("r"), verb.contains("l") ? 1 : 0));
          case "dr" -> new Request(Verb.DELETERANGE, first, second);
          case "sp" -> new Request(Verb.SAVEPOINT, first, "");
          case "to" -> new Request(Verb.ROLLBACKTO, first, "");
          case "if0", "if1" -> Request.createConditionalPut(first, second, arguments.get(2));
          case "x" -> Request.ROLLBACK;
          default -> Request.COMMIT;
        };
    Reply reply =
        switch (verb) {
          case "r", "l" -> arguments.size() < 2 ? Reply.NIL : new Reply.Value(second);
          case "if0" -> Reply.MISMATCHED;
          case "if1" -> Reply.MATCHED;
          case "s", "rs", "ls", "rls" -> new Reply.Rows(arguments.subList(2, arguments.size()));
          case "w0", "d0" -> Reply.UNCHANGED;
          case "d1" -> Reply.ROW_DELETED;
          case "u" -> new Reply.Failure("UNKNOWN timeout");
          default -> Reply.OK;
        };
    return new Step(session, request, reply, 0);
  }
}
