package isofarm.standin;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import java.util.List;

/** Converts recorded exchanges to the steps that the product's checker reads. */
final class HistorySteps {
  private HistorySteps() {}

  static Step convertExchange(ScriptRun.Exchange exchange) {
    Request request = Request.parseWords(exchange.step.request(), 0);
    return new Step(
        exchange.step.session(),
        request,
        parseReply(TestDatabases.formatReply(exchange.reply)),
        exchange.delay);
  }

  private static Reply parseReply(String text) {
    return switch (text.charAt(0)) {
      case '+' -> new Reply.Status(text.substring(1));
      case ':' -> new Reply.Value(text.substring(1));
      case '-' -> new Reply.Failure(text.substring(1));
      case '[' ->
          new Reply.Rows(
              text.equals("[]")
                  ? List.of()
                  : List.of(text.substring(1, text.length() - 1).split(" ")));
      default -> text.equals("nil") ? Reply.NIL : new Reply.Value(text);
    };
  }
}
