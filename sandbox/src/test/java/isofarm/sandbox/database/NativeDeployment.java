package isofarm.sandbox.database;

import static isofarm.sandbox.time.Nanos.MILLISECOND;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The baseline of {@link DatabaseBenchmark}. */
final class NativeDeployment implements Deployment, AutoCloseable {
  private final Path root;
  private final Map<Integer, Process> processes = new HashMap<>();
  private final List<java.net.Socket> sockets = new ArrayList<>();
  private final byte[] buffer = new byte[1 << 16];

  NativeDeployment(Path root) {
    this.root = root;
  }

  @Override
  public int allocatePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  @Override
  public Path createDirectory(String name, Path template) throws IOException {
    Database.copyTree(template, root.resolve(name));
    return root.resolve(name);
  }

  @Override
  public void startNode(int number, List<String> command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).directory(root.toFile());
    builder.environment().putAll(SandboxDeployment.ENVIRONMENT);
    processes.put(
        number,
        builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start());
  }

  @Override
  public void killNode(int number) {
    Process process = processes.remove(number);
    List<ProcessHandle> descendants = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  @Override
  public Channel openChannel(int port) throws IOException {
    java.net.Socket socket = new java.net.Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    socket.setTcpNoDelay(true);
    return new Channel() {
      @Override
      public void sendText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
      }

      @Override
      public String receiveText(long timeout) throws IOException {
        socket.setSoTimeout((int) (timeout / MILLISECOND));
        int length = socket.getInputStream().read(buffer);
        if (length < 0) {
          throw new EOFException("no reply from port " + port);
        }
        return new String(buffer, 0, length, StandardCharsets.ISO_8859_1);
      }

      @Override
      public void close() throws IOException {
        socket.close();
      }
    };
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public void sleepFor(long nanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(nanos);
  }

  /** A killed PostgreSQL would leave its shared memory on the host, so SIGTERM comes first. */
  @Override
  public void close() throws IOException {
    for (java.net.Socket socket : sockets) {
      socket.close();
    }
    processes.values().forEach(Process::destroy);
    processes
        .values()
        .forEach(
            process -> process.onExit().completeOnTimeout(process, 10, TimeUnit.SECONDS).join());
    List.copyOf(processes.keySet()).forEach(this::killNode);
  }
}
