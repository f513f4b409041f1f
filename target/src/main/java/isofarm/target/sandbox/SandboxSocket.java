package isofarm.target.sandbox;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A blocking client socket for a JDBC driver. Its timeouts are in virtual time. */
final class SandboxSocket extends Socket {
  private final Implementation implementation;

  SandboxSocket(SandboxTransport transport) throws SocketException {
    this(new Implementation(transport));
  }

  private SandboxSocket(Implementation implementation) throws SocketException {
    super(implementation);
    this.implementation = implementation;
  }

  SandboxChannel getSandboxChannel() throws SocketException {
    return implementation.getChannel();
  }

  private static final class Implementation extends SocketImpl {
    private static final int BUFFER_SIZE = 64 << 10;

    private final SandboxTransport transport;
    private final Map<Integer, Object> options =
        new HashMap<>(
            Map.of(
                SO_TIMEOUT,
                0,
                SO_SNDBUF,
                BUFFER_SIZE,
                SO_RCVBUF,
                BUFFER_SIZE,
                SO_BINDADDR,
                InetAddress.getLoopbackAddress()));
    private @Nullable SandboxChannel channel;

    Implementation(SandboxTransport transport) {
      this.transport = transport;
    }

    SandboxChannel getChannel() throws SocketException {
      if (channel == null) {
        throw new SocketException("the socket is not connected");
      }
      return channel;
    }

    @Override
    protected void create(boolean isStream) {}

    @Override
    protected void connect(SocketAddress endpoint, int timeoutMillis) throws IOException {
      InetSocketAddress destination = (InetSocketAddress) endpoint;
      channel = transport.connectChannel(destination);
      address = destination.getAddress();
      port = destination.getPort();
    }

    @Override
    protected void connect(String host, int destinationPort) throws IOException {
      connect(InetSocketAddress.createUnresolved(host, destinationPort), 0);
    }

    @Override
    protected void connect(InetAddress host, int destinationPort) throws IOException {
      connect(new InetSocketAddress(host, destinationPort), 0);
    }

    private int readBytes(ByteBuffer destination) throws IOException {
      int timeoutMillis = (Integer) getOption(SO_TIMEOUT);
      try {
        if (getChannel().isOpen()
            && !transport.awaitInput(
                getChannel(),
                timeoutMillis == 0
                    ? Long.MAX_VALUE
                    : TimeUnit.MILLISECONDS.toNanos(timeoutMillis))) {
          throw new SocketTimeoutException("Read timed out");
        }
      } catch (InterruptedException e) {
        // The next wait of the instance throws it again.
        throw new InterruptedIOException(e.toString());
      }
      return getChannel().read(destination);
    }

    @Override
    protected InputStream getInputStream() {
      return new InputStream() {
        @Override
        public int read() throws IOException {
          byte[] bytes = new byte[1];
          return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          return length == 0 ? 0 : readBytes(ByteBuffer.wrap(bytes, offset, length));
        }
      };
    }

    @Override
    protected OutputStream getOutputStream() {
      return new OutputStream() {
        @Override
        public void write(int value) throws IOException {
          write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          getChannel().write(ByteBuffer.wrap(bytes, offset, length));
        }
      };
    }

    @Override
    protected int available() {
      return 0;
    }

    @Override
    protected void shutdownOutput() throws IOException {
      getChannel().shutdownOutput();
    }

    @Override
    protected void close() {
      if (channel != null) {
        channel.close();
      }
    }

    @Override
    public void setOption(int option, Object value) {
      options.put(option, value);
    }

    @Override
    public Object getOption(int option) {
      return options.getOrDefault(option, false);
    }

    @Override
    protected void bind(InetAddress host, int localPort) throws SocketException {
      throw createUnsupportedError("bind");
    }

    @Override
    protected void listen(int backlog) throws SocketException {
      throw createUnsupportedError("listen");
    }

    @Override
    protected void accept(SocketImpl accepted) throws SocketException {
      throw createUnsupportedError("accept");
    }

    @Override
    protected void sendUrgentData(int data) throws SocketException {
      throw createUnsupportedError("send urgent data");
    }

    private static SocketException createUnsupportedError(String operation) {
      return new SocketException("a client of a sandbox cannot " + operation);
    }
  }
}
