package isofarm.benchmarks.execution;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** The upper bound for a JVM server: one blocking connection, answering each read with +OK. */
public final class PingPongServer {
  private PingPongServer() {}

  public static void main(String[] arguments) throws IOException {
    ServerSocketChannel listener =
        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    System.out.println(listener.socket().getLocalPort());
    SocketChannel channel = listener.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
    ByteBuffer request = ByteBuffer.allocateDirect(4096);
    ByteBuffer reply = ByteBuffer.allocateDirect(5).put("+OK\r\n".getBytes(US_ASCII));
    while (channel.read(request.clear()) > 0) {
      channel.write(reply.flip());
    }
  }
}
