package isofarm.benchmarks.search.mutant;

import isofarm.base.EnumNames;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.shim.server.Connection;
import isofarm.shim.server.Encodable;
import isofarm.shim.server.EventLoop;
import isofarm.shim.server.Line;
import isofarm.shim.server.RequestHandler;
import isofarm.shim.server.Service;
import isofarm.target.TargetInfo;
import java.io.IOException;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves one mutant over the target protocol, so that a whole campaign can run against it. */
public final class MutantServer implements Service {
  private final MutantDriver driver;
  private final List<Connection> connections = new ArrayList<>();

  private MutantServer(MutantDriver driver) {
    this.driver = driver;
  }

  /** Returns a campaign's {@code target.command} for the mutant {@code name}. */
  public static List<String> buildCommand(String name) {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        "-cp",
        System.getProperty("java.class.path"),
        MutantServer.class.getName(),
        name,
        "{port}");
  }

  /** Takes a mutant's name and the port. */
  public static void main(String[] arguments) throws IOException {
    MutantServer server = new MutantServer(MutantDriver.forName(arguments[0]));
    new EventLoop(server, Integer.parseInt(arguments[1]), Selector.open()).serveConnections();
  }

  @Override
  public boolean supportsBatches() {
    return false;
  }

  @Override
  public RequestHandler openSession(Connection connection) {
    connections.add(connection);
    int session = connections.size();
    return new RequestHandler() {
      @Override
      public int getSessionId() {
        return session;
      }

      @Override
      public void handleRequest(List<String> words) {
        Encodable reply = executeControlCommand(words.get(0), session);
        if (reply != null) {
          connection.sendReply(reply);
        } else {
          driver.sendRequest(session, Request.parseWords(words, 0));
          sendReplies();
        }
      }

      @Override
      public void closeSession() {
        driver.closeSession(session);
        sendReplies();
      }
    };
  }

  private @Nullable Encodable executeControlCommand(String name, int session) {
    TargetInfo info = driver.getInfo();
    return switch (name) {
      case "PING" -> new Line("+PONG");
      case "SESSION" -> new Line(":" + session);
      case "BUILD" -> encodeReply(new Reply.Value(info.build()));
      case "TASKS" -> encodeReply(new Reply.Rows(info.tasks()));
      case "FEATURES" ->
          encodeReply(new Reply.Rows(info.features().stream().map(EnumNames::formatName).toList()));
      case "RESET" -> driver.resetData() ? Line.OK : new Line("-ERR a transaction is open");
      case "WAITS" -> encodeIntegers(driver.probeWaits().pairs());
      default -> null;
    };
  }

  private void sendReplies() {
    var unused =
        driver.pollReplies(
            0, (session, reply) -> connections.get(session - 1).sendReply(encodeReply(reply)));
  }

  private static Encodable encodeIntegers(int[] integers) {
    return buffer -> {
      buffer.writeArrayHeader(integers.length);
      Arrays.stream(integers).forEach(integer -> buffer.writeLine(":" + integer));
    };
  }

  private static Encodable encodeReply(Reply reply) {
    if (reply instanceof Reply.Status status) {
      return new Line("+" + status.text());
    } else if (reply instanceof Reply.Failure failure) {
      return new Line("-" + failure.text());
    } else if (reply instanceof Reply.Rows rows) {
      return buffer -> {
        buffer.writeArrayHeader(rows.keysAndValues().size());
        rows.keysAndValues().forEach(buffer::writeBulk);
      };
    }
    return buffer -> buffer.writeBulk(reply instanceof Reply.Value value ? value.text() : null);
  }
}
