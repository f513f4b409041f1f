package isofarm.benchmarks.execution;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;

/** A server that prints its port, with one connection whose client costs as little as possible. */
final class ServerProcess implements AutoCloseable {
  private final Process process;
  private final SocketChannel channel;
  private final ByteBuffer reply = ByteBuffer.allocateDirect(4096);

  ServerProcess(List<String> command) throws IOException {
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    int port = Integer.parseInt(process.inputReader(US_ASCII).readLine());
    channel = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
  }

  static ByteBuffer encodeRequest(String... words) {
    StringBuilder text = new StringBuilder("*" + words.length + "\r\n");
    for (String word : words) {
      text.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
    return ByteBuffer.allocateDirect(text.length()).put(text.toString().getBytes(US_ASCII));
  }

  /** Sends {@code request} and reads its reply, which must be short enough for one TCP segment. */
  void executeRequest(ByteBuffer request) throws IOException {
    channel.write(request.rewind());
    if (channel.read(reply.clear()) <= 0 || reply.get(0) == '-') {
      throw new IOException("the server failed a request: " + US_ASCII.decode(reply.flip()));
    }
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    channel.close();
  }
}
