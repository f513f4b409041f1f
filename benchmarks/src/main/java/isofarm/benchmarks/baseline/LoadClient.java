package isofarm.benchmarks.baseline;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.benchmarks.PlainRespClient;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** A client of one node. After an error other than an abort, it reconnects as a new session. */
final class LoadClient implements AutoCloseable {
  private static final int RECONNECT_MILLIS = 10;

  private final TimedHistory history;
  private final int node;
  private final int port;
  private @Nullable PlainRespClient connection;
  private int session;

  LoadClient(TimedHistory history, int node, int port) {
    this.history = history;
    this.node = node;
    this.port = port;
  }

  /**
   * Sends {@code requests} in order, up to the first that fails. They are generated only once
   * connected, so that the active keys stay the same during an outage.
   */
  void executeRequests(Supplier<List<List<String>>> requests) throws InterruptedException {
    try {
      if (connection == null) {
        connection = new PlainRespClient(port);
        session = history.openSession(node);
      }
      for (List<String> request : requests.get()) {
        Reply reply = executeRequest(connection, request);
        if (Reply.isAborted(reply)) {
          return;
        } else if (reply instanceof Reply.Failure failure) {
          throw new IOException(failure.text());
        }
      }
    } catch (IOException e) {
      close();
      Thread.sleep(RECONNECT_MILLIS);
    }
  }

  private Reply executeRequest(PlainRespClient client, List<String> request) throws IOException {
    Reply reply = Reply.CLOSED;
    int index = history.addStep(session, Request.parseWords(request, 0), reply);
    try {
      client.sendRequest(request);
      reply = convertReply(client.readReply());
      return reply;
    } finally {
      history.completeStep(index, reply);
    }
  }

  /** No value of the workload starts with a plus or minus sign. */
  private static Reply convertReply(JsonNode reply) {
    String text = reply.asText();
    if (reply.isNull()) {
      return Reply.NIL;
    } else if (reply.isArray()) {
      return new Reply.Rows(reply.valueStream().map(JsonNode::asText).toList());
    } else if (text.startsWith("+")) {
      return new Reply.Status(text.substring(1));
    }
    return text.startsWith("-") ? new Reply.Failure(text.substring(1)) : new Reply.Value(text);
  }

  @Override
  public void close() {
    IOUtils.closeQuietly(connection);
    connection = null;
  }
}
