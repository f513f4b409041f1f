package isofarm.sandbox.database;

import isofarm.sandbox.Connection;
import isofarm.sandbox.Node;
import isofarm.sandbox.NodeOptions;
import isofarm.sandbox.Sandbox;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

final class SandboxDeployment implements Deployment {
  static final Map<String, String> ENVIRONMENT =
      Map.of(
          "PATH",
          "/usr/sbin:/usr/bin:/bin",
          "TZ",
          "UTC",
          "GOMAXPROCS",
          System.getProperty("goProcessors", "4"));

  final ByteArrayOutputStream log = new ByteArrayOutputStream();
  private final Sandbox sandbox;
  private final Map<Integer, Node> nodes = new HashMap<>();
  private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
  private int nextPort = 7000;

  SandboxDeployment(Sandbox sandbox) {
    this.sandbox = sandbox;
  }

  @Override
  public int allocatePort() {
    return nextPort++;
  }

  @Override
  public Path createDirectory(String name, Path template) throws IOException {
    sandbox.copyDirectory(template, Sandbox.DATA_ROOT.resolve(name));
    return Sandbox.DATA_ROOT.resolve(name);
  }

  @Override
  public void startNode(int number, List<String> command) throws IOException {
    nodes
        .computeIfAbsent(
            number,
            key ->
                sandbox.addNode(
                    new NodeOptions(command, ENVIRONMENT, Sandbox.DATA_ROOT, log::writeBytes)))
        .start();
  }

  @Override
  public void killNode(int number) {
    nodes.get(number).kill();
  }

  @Override
  public Channel openChannel(int port) throws IOException {
    Connection connection = sandbox.openConnection(port);
    return new Channel() {
      @Override
      public void sendText(String text) throws IOException {
        connection.write(ByteBuffer.wrap(text.getBytes(StandardCharsets.ISO_8859_1)));
      }

      @Override
      public String receiveText(long timeout) throws IOException, InterruptedException {
        sandbox.runUntil(connection::isReadable, sandbox.getNanos() + timeout);
        int length = connection.read(buffer.clear());
        if (length <= 0) {
          throw new EOFException("no reply from port " + port);
        }
        return new String(buffer.array(), 0, length, StandardCharsets.ISO_8859_1);
      }

      @Override
      public void close() {
        connection.close();
      }
    };
  }

  @Override
  public long getNanos() {
    return sandbox.getNanos();
  }

  @Override
  public void sleepFor(long nanos) throws InterruptedException {
    sandbox.runFor(nanos);
  }
}
