package isofarm.history.jepsen;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import isofarm.history.step.Outcome;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes steps as a Jepsen EDN history. Jepsen has no scan and no delete, so a scan becomes a read
 * of each row that it returned, and a delete becomes a write of nil.
 */
public final class JepsenWriter {
  private static final Pattern INTEGER = Pattern.compile("0|[1-9][0-9]{0,17}");

  private final Set<String> listKeys = new HashSet<>();
  private final JepsenSubset subset;

  private record Event(Transaction transaction, boolean isCompletion) {
    int getPosition() {
      return isCompletion ? transaction.endIndex() : transaction.id();
    }
  }

  private JepsenWriter(List<Step> steps, List<Transaction> transactions) {
    subset = new JepsenSubset(steps, transactions);
    for (Step step : steps) {
      if (step.hasVerb(Verb.APPEND)) {
        listKeys.add(step.request().first());
      }
    }
  }

  /**
   * Writes one operation per line. {@code :time} is the index of the step.
   *
   * @return the parts of {@code steps} that the format cannot hold, and that are omitted
   */
  public static List<String> writeEdn(List<Step> steps, Appendable output) throws IOException {
    List<Transaction> transactions = Transactions.splitSteps(steps).listTransactions();
    JepsenWriter writer = new JepsenWriter(steps, transactions);
    List<Event> events = new ArrayList<>();
    for (Transaction transaction : transactions) {
      events.add(new Event(transaction, false));
      events.add(new Event(transaction, true));
    }
    events.sort(Comparator.comparingInt(Event::getPosition).thenComparing(Event::isCompletion));
    Map<Integer, Integer> processOfSession = new HashMap<>();
    int processCount = 0;
    for (int index = 0; index < events.size(); index++) {
      Event event = events.get(index);
      int session = event.transaction().session();
      Outcome outcome = writer.subset.selectOutcome(event.transaction());
      boolean isRepeatableRead =
          TransactionMode.requestsRepeatableRead(steps.get(event.transaction().id()));
      if (!processOfSession.containsKey(session)) {
        processOfSession.put(session, processCount++);
      }
      output
          .append("{:index " + index + ", :time " + event.getPosition())
          .append(
              ", :type "
                  + formatType(event, outcome)
                  + ", :process "
                  + processOfSession.get(session))
          .append(isRepeatableRead ? ", :isofarm/level :repeatable-read" : "")
          .append(", :f :txn, :value " + writer.formatOperations(event) + "}\n");
      if (event.isCompletion() && outcome == Outcome.UNKNOWN) {
        processOfSession.remove(session); // A Jepsen process ends with its :info operation.
      }
    }
    return writer.subset.listLosses();
  }

  private static String formatType(Event event, Outcome outcome) {
    if (!event.isCompletion()) {
      return ":invoke";
    }
    return switch (outcome) {
      case COMMITTED -> ":ok";
      case ABORTED -> ":fail";
      case UNKNOWN -> ":info";
    };
  }

  private String formatOperations(Event event) {
    boolean hasResults =
        event.isCompletion() && subset.selectOutcome(event.transaction()) == Outcome.COMMITTED;
    StringJoiner operations = new StringJoiner(" ", "[", "]");
    for (Statement operation : subset.selectOperations(event.transaction())) {
      Request request = operation.request();
      String key = formatAtom(request.first());
      if (request.verb() == Verb.APPEND) {
        operations.add("[:append " + key + " " + formatElements(request.second()) + "]");
      } else if (request.verb().isWrite()) {
        String value = request.verb() == Verb.PUT ? formatAtom(request.second()) : "nil";
        operations.add("[:w " + key + " " + value + "]");
      } else {
        String text = operation.reply() instanceof Reply.Value value ? value.text() : null;
        operations.add(formatRead(request.first(), hasResults ? text : null));
      }
    }
    return operations.toString();
  }

  private String formatRead(String key, @Nullable String text) {
    String value = "nil";
    if (text != null) {
      value = listKeys.contains(key) ? "[" + formatElements(text) + "]" : formatAtom(text);
    }
    return "[:r " + formatAtom(key) + " " + value + "]";
  }

  private static String formatElements(String text) {
    StringJoiner elements = new StringJoiner(" ");
    int start = 0;
    while (start < text.length()) {
      int terminator = text.indexOf(Request.ELEMENT_TERMINATOR, start);
      int end = terminator < 0 ? text.length() : terminator;
      elements.add(formatAtom(text.substring(start, end)));
      start = end + 1;
    }
    return elements.toString();
  }

  private static String formatAtom(String text) {
    return INTEGER.matcher(text).matches()
        ? text
        : '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }
}
