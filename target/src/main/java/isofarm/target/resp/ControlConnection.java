package isofarm.target.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.EnumNames;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.shim.Feature;
import isofarm.target.Server;
import isofarm.target.TargetFailureException;
import isofarm.target.TargetInfo;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The connection for requests that belong to no session. It reconnects when it is dropped. */
final class ControlConnection {
  /** How many connections in a row may be lost before the server counts as crashed. */
  static final int MAX_CONNECTION_ATTEMPTS = 10;

  private static final Reply PONG = new Reply.Status("PONG");
  private static final List<String> PING = List.of("PING");
  private static final List<String> WAITS = List.of("WAITS");

  private final RespClient client;
  private final @Nullable Server process;
  private final Duration timeout;
  private RespConnection connection;

  ControlConnection(RespClient client, @Nullable Server process, Duration timeout)
      throws IOException {
    this.client = client;
    this.process = process;
    this.timeout = timeout;
    connection = client.openConnection(timeout);
  }

  /** Throws IOException unless PING returns +PONG within {@code readinessTimeout}. */
  void checkReadiness(Duration readinessTimeout) throws IOException, InterruptedException {
    Reply reply;
    try {
      reply = client.callCommand(connection, PING, readinessTimeout);
    } catch (TargetFailureException e) {
      throw new IOException("it accepts connections but gives no RESP2 reply to PING", e);
    }
    if (!reply.equals(PONG)) {
      throw new IOException(
          "expected +PONG in reply to PING, got " + ReplyShapes.describeReply(reply));
    }
  }

  TargetInfo readInfo() throws InterruptedException {
    Reply build = callCommand(List.of("BUILD"));
    if (!(build instanceof Reply.Value buildValue)) {
      throw ReplyShapes.createViolation("BUILD", "a bulk string", build);
    }
    List<String> featureNames = callArrayCommand(List.of("FEATURES"));
    Set<Feature> features = EnumSet.noneOf(Feature.class);
    for (Feature feature : Feature.values()) {
      if (featureNames.stream().anyMatch(EnumNames.formatName(feature)::equalsIgnoreCase)) {
        features.add(feature);
      }
    }
    List<String> tasks =
        features.contains(Feature.MAINTAIN) ? callArrayCommand(List.of("TASKS")) : List.of();
    return new TargetInfo(
        new String(buildValue.text().getBytes(ISO_8859_1), UTF_8),
        Collections.unmodifiableSet(features),
        tasks);
  }

  /** Returns the server's session identifiers: waiter, holder, and so on. */
  List<String> listWaits() throws InterruptedException {
    List<String> identifiers = callArrayCommand(WAITS);
    if (identifiers.size() % 2 != 0) {
      throw ReplyShapes.createViolation(
          "WAITS", "an array of even length", new Reply.Rows(identifiers));
    }
    return identifiers;
  }

  /** Returns the elements of the reply, or null if the connection was lost. It is never retried. */
  @Nullable List<Reply> callBatch(String encodedSteps, boolean hasWaits)
      throws InterruptedException {
    if (!client.isUsable(connection)) {
      connection = openConnection();
    }
    List<Reply> elements = new ArrayList<>();
    connection.collectArrayElements(elements);
    Reply reply;
    try {
      reply = client.callCommand(connection, List.of("BATCH", encodedSteps), timeout);
    } catch (TargetFailureException e) {
      if (e.getFailure() instanceof TargetFailure.Hang) {
        // An unbatched replay reproduces a hang only under the name of the request that it probes
        // with.
        connection = openConnection();
        callCommand(hasWaits ? WAITS : PING);
      }
      throw e;
    }
    if (reply.equals(Reply.CLOSED)) {
      checkHealth();
      return null;
    } else if (!(reply instanceof Reply.Rows)) {
      throw ReplyShapes.createViolation("BATCH", "an array", reply);
    }
    return elements;
  }

  void checkHealth() throws InterruptedException {
    Reply reply = callCommand(PING);
    if (!reply.equals(PONG)) {
      throw ReplyShapes.createViolation("PING", "+PONG", reply);
    }
  }

  boolean resetData() throws InterruptedException {
    return callCommand(List.of("RESET")).equals(Reply.OK);
  }

  private List<String> callArrayCommand(List<String> words) throws InterruptedException {
    Reply reply = callCommand(words);
    if (reply instanceof Reply.Rows rows) {
      return rows.keysAndValues();
    }
    throw ReplyShapes.createViolation(words.get(0), "an array", reply);
  }

  Reply callCommand(List<String> words) throws InterruptedException {
    for (int attempt = 0; attempt < MAX_CONNECTION_ATTEMPTS; attempt++) {
      Reply reply = client.callCommand(connection, words, timeout);
      // The first error may be the message of an idle timeout that crossed the request.
      if (!reply.equals(Reply.CLOSED) && (attempt > 0 || !(reply instanceof Reply.Failure))) {
        return reply;
      }
      client.closeConnection(connection);
      connection = openConnection();
    }
    throw diagnoseCrash();
  }

  /** Opens a connection to a server that was ready before. */
  RespConnection openConnection() throws InterruptedException {
    try {
      return client.openConnection(timeout);
    } catch (SocketTimeoutException e) {
      throw TargetFailureException.forTimeout("a connection request", timeout);
    } catch (IOException e) {
      throw diagnoseCrash();
    }
  }

  TargetFailureException diagnoseCrash() throws InterruptedException {
    return process != null
        ? process.diagnoseCrash()
        : TargetFailureException.forRefusedConnection();
  }
}
