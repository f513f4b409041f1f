package isofarm.shrinker;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Proves without a replay that a very short schedule cannot give an anomaly type, by checking every
 * combination of replies: each read returns any version of its key, or any list of its elements,
 * and each COMMIT succeeds, aborts or has an unknown outcome. A statement that fails only hides
 * observations from the checker, and one that blocks only removes real-time edges.
 *
 * <p>This decides every removal from a four-operation lost update, write skew or read skew, which
 * would otherwise cost 120 process starts.
 */
final class ReplyEnumeration {
  /** Checking this many histories takes about as long as one start of the stand-in. */
  private static final int MAXIMUM_COMBINATIONS = 2000;

  private static final int MAXIMUM_OPERATIONS = 7;
  private static final String UNWRITTEN_VALUE = "\0unwritten";
  private static final List<Reply> COMMIT_REPLIES =
      List.of(Reply.OK, new Reply.Failure("ABORTED"), new Reply.Failure("UNKNOWN"));

  private final List<Step> statements;
  private final ConsistencyModel model;
  private final Anomaly anomaly;

  private ReplyEnumeration(List<Step> statements, ConsistencyModel model, Anomaly anomaly) {
    this.statements = statements;
    this.model = model;
    this.anomaly = anomaly;
  }

  /** Returns true only if no replies to {@code schedule} give the type of {@code anomaly}. */
  static boolean isImpossible(List<Step> schedule, ConsistencyModel model, Anomaly anomaly) {
    List<Step> statements =
        schedule.stream()
            .filter(step -> step.request().verb() != Verb.RESUME)
            .filter(step -> step.request().verb() != Verb.YIELDS)
            .toList();
    if (statements.stream().filter(step -> step.request().verb().isOperation()).count()
            > MAXIMUM_OPERATIONS
        || hasReusedSession(statements, model)) {
      return false;
    }
    return new ReplyEnumeration(statements, model, anomaly).checkCombinations();
  }

  /**
   * A BEGIN that waits behind a blocked statement of its session is released later, which can add
   * real-time edges.
   */
  private static boolean hasReusedSession(List<Step> statements, ConsistencyModel model) {
    List<Integer> sessions =
        statements.stream()
            .filter(step -> step.request().verb() == Verb.BEGIN)
            .map(Step::session)
            .toList();
    return (model == ConsistencyModel.STRICT_SERIALIZABLE
            || model == ConsistencyModel.STRONG_SNAPSHOT_ISOLATION)
        && Set.copyOf(sessions).size() < sessions.size();
  }

  private boolean checkCombinations() {
    List<List<Reply>> options = new ArrayList<>();
    long combinationCount = 1;
    for (Step step : statements) {
      List<Reply> replies = listReplies(step.request());
      combinationCount *= replies.size();
      if (replies.isEmpty() || combinationCount > MAXIMUM_COMBINATIONS) {
        return false;
      }
      options.add(replies);
    }
    for (int combination = 0; combination < combinationCount; combination++) {
      if (Checker.checkSteps(buildHistory(options, combination), model).anomalies().stream()
          .anyMatch(found -> found.anomaly().equals(anomaly.anomaly()))) {
        return false;
      }
    }
    return true;
  }

  /** Reads {@code combination} as a mixed-radix number with one digit for each step. */
  private List<Step> buildHistory(List<List<Reply>> options, int combination) {
    List<Step> history = new ArrayList<>();
    int digits = combination;
    for (int index = 0; index < statements.size(); index++) {
      List<Reply> replies = options.get(index);
      Step step = statements.get(index);
      history.add(
          new Step(step.session(), step.request(), replies.get(digits % replies.size()), 0));
      digits /= replies.size();
    }
    return history;
  }

  /** Returns the possible replies, or an empty list if there are too many to enumerate. */
  private List<Reply> listReplies(Request request) {
    return switch (request.verb()) {
      case COMMIT -> COMMIT_REPLIES;
      case GET, GETFORUPDATE ->
          Stream.concat(
                  Stream.of(Reply.NIL), listValues(request.first()).stream().map(Reply.Value::new))
              .toList();
      case SCAN -> listScanReplies(request);
      default -> List.of(Reply.OK);
    };
  }

  private List<Reply> listScanReplies(Request scan) {
    if (anomaly.proof().cycle().isEmpty()) {
      // A scan can also return unwritten, repeated or unordered keys.
      return List.of();
    }
    List<List<String>> results = new ArrayList<>(List.of(List.of()));
    List<String> keys =
        listWrites().map(Request::first).filter(scan::coversKey).distinct().sorted().toList();
    for (String key : keys) {
      for (List<String> rows : List.copyOf(results)) {
        for (String value : listValues(key)) {
          results.add(Stream.concat(rows.stream(), Stream.of(key, value)).toList());
        }
      }
    }
    return results.stream().<Reply>map(Reply.Rows::new).toList();
  }

  private Set<String> listValues(String key) {
    Set<String> values = new LinkedHashSet<>();
    List<String> elements = new ArrayList<>();
    listWrites()
        .filter(write -> write.first().equals(key) && write.verb() != Verb.DELETE)
        .forEach(write -> (write.verb() == Verb.PUT ? values : elements).add(write.second()));
    addLists("", elements, values);
    if (anomaly.proof().cycle().isEmpty()) {
      // Corrupt values give no edge, so they matter only for a violation with no cycle.
      values.add(UNWRITTEN_VALUE);
      values.add(UNWRITTEN_VALUE + Request.ELEMENT_TERMINATOR);
      elements.forEach(element -> values.add(element + element));
    }
    return values;
  }

  /** Adds {@code prefix} followed by each non-empty sequence of distinct {@code elements}. */
  private static void addLists(String prefix, List<String> elements, Set<String> values) {
    for (String element : elements) {
      values.add(prefix + element);
      addLists(
          prefix + element,
          elements.stream().filter(each -> !each.equals(element)).toList(),
          values);
    }
  }

  private Stream<Request> listWrites() {
    return statements.stream().map(Step::request).filter(request -> request.verb().isWrite());
  }
}
