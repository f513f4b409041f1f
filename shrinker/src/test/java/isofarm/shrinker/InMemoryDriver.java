package isofarm.shrinker;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.shim.Feature;
import isofarm.standin.engine.Reply.Array;
import isofarm.standin.engine.Reply.Bulk;
import isofarm.standin.engine.Reply.Line;
import isofarm.standin.server.Database;
import isofarm.standin.server.Session;
import isofarm.target.Driver;
import isofarm.target.ReplyConsumer;
import isofarm.target.TargetInfo;
import isofarm.target.WaitGraph;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The stand-in's engine without a process or a socket, so that tests are seeded and fast. */
public final class InMemoryDriver implements Driver {
  private final Database database;
  private final BooleanSupplier isTimerAbortDue;
  private final Map<Integer, Session> sessions = new TreeMap<>();
  private final Map<Integer, Integer> sessionNumbers = new HashMap<>();
  private final Map<Integer, Reply> replies = new TreeMap<>();
  private final List<isofarm.standin.engine.Reply> controlReplies = new ArrayList<>();
  private final Session control;
  private final List<String> tasks;

  private String build = "in-memory";
  private Set<Feature> features = EnumSet.allOf(Feature.class);

  public InMemoryDriver(Database database, BooleanSupplier isTimerAbortDue) {
    this.database = database;
    this.isTimerAbortDue = isTimerAbortDue;
    control = database.openSession(controlReplies::add);
    control.handleRequest(List.of("TASKS"));
    tasks =
        convertReply(controlReplies.remove(0)) instanceof Reply.Rows rows
            ? rows.keysAndValues()
            : List.of();
  }

  public InMemoryDriver setBuild(String newBuild) {
    build = newBuild;
    return this;
  }

  public InMemoryDriver setFeatures(Set<Feature> newFeatures) {
    features = newFeatures;
    return this;
  }

  @Override
  public TargetInfo getInfo() {
    return new TargetInfo(build, features, tasks);
  }

  @Override
  public Duration getStatementTimeout() {
    return Duration.ofSeconds(60);
  }

  @Override
  public void sendRequest(int session, Request request) {
    Session connection = sessions.computeIfAbsent(session, this::createSession);
    if (isTimerAbortDue.getAsBoolean()) {
      connection.abortTransaction("timer");
    }
    connection.handleRequest(request.listWords());
  }

  private Session createSession(int number) {
    Session session = database.openSession(reply -> replies.put(number, convertReply(reply)));
    // Identifiers are consecutive, and the control session has the first.
    sessionNumbers.put(sessionNumbers.size() + 2, number);
    return session;
  }

  private static Reply convertReply(isofarm.standin.engine.Reply reply) {
    if (reply instanceof Line line) {
      String text = line.text().substring(1);
      return switch (line.text().charAt(0)) {
        case '+' -> new Reply.Status(text);
        case ':' -> new Reply.Value(text);
        default -> new Reply.Failure(text);
      };
    } else if (reply instanceof Bulk bulk) {
      return bulk.value() == null ? Reply.NIL : new Reply.Value(bulk.value());
    }
    return new Reply.Rows(
        ((Array) reply).elements().stream().map(element -> ((Bulk) element).value()).toList());
  }

  @Override
  public boolean pollReplies(long timeoutNanos, ReplyConsumer consumer) {
    Map<Integer, Reply> arrived = new TreeMap<>(replies);
    replies.clear();
    arrived.forEach(consumer::acceptReply);
    return !arrived.isEmpty();
  }

  @Override
  public WaitGraph probeWaits() {
    control.handleRequest(List.of("WAITS"));
    return new WaitGraph(
        ((Array) controlReplies.remove(0))
            .elements().stream()
                .map(element -> Integer.parseInt(((Line) element).text().substring(1)))
                .mapToInt(sessionNumbers::get)
                .toArray());
  }

  @Override
  public void closeSession(int session) {
    // A reduced schedule can disconnect a session that has sent nothing.
    if (sessions.containsKey(session)) {
      sessions.remove(session).closeSession();
      replies.remove(session);
    }
  }

  @Override
  public void checkHealth() {}

  @Override
  public boolean resetData() {
    List.copyOf(sessions.keySet()).forEach(this::closeSession);
    replies.clear();
    control.handleRequest(List.of("RESET"));
    return controlReplies.remove(0).equals(Line.OK);
  }

  @Override
  public void close() {}
}
