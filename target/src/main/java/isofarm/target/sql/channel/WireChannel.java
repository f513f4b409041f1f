package isofarm.target.sql.channel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.target.ClientChannel;
import isofarm.target.TargetClock;
import isofarm.target.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A channel on the socket of an idle JDBC connection, which the driver does not use again. */
public final class WireChannel implements SqlChannel {
  private static final int INITIAL_BUFFER_SIZE = 8 << 10;

  private final Connection connection;
  private final WireCodec codec;
  private final ClientChannel socket;
  private final TargetClock clock;
  private ByteBuffer output = ByteBuffer.allocate(0);
  private ByteBuffer input = ByteBuffer.allocate(INITIAL_BUFFER_SIZE);
  private @Nullable SqlResult result;

  /**
   * Takes over {@code connection}, which the calling thread has just opened through {@link
   * ChannelSocketFactory}.
   */
  public WireChannel(Connection connection, WireCodec codec, Transport transport)
      throws SQLException {
    this.connection = connection;
    this.codec = codec;
    clock = transport.getClock();
    try {
      socket = transport.adoptSocket(ChannelSocketFactory.getLatestSocket());
    } catch (IOException e) {
      throw new SQLException(e);
    }
    socket.setHandler(this::transferBytes);
  }

  @Override
  public void sendSql(String sql) {
    output = codec.encodeQuery(sql.getBytes(ISO_8859_1));
    writeOutput();
  }

  private void writeOutput() {
    try {
      socket.write(output);
      socket.setWriteInterest(output.hasRemaining());
    } catch (IOException e) {
      close();
    }
  }

  /** Writes and reads what the socket accepts and holds. */
  private void transferBytes() {
    if (output.hasRemaining()) {
      writeOutput();
    }
    if (!input.hasRemaining()) {
      input = ByteBuffer.allocate(2 * input.capacity()).put(input.flip());
    }
    try {
      if (socket.read(input) < 0) {
        close();
      } else if (result == null) {
        result = codec.decodeResult(input.flip());
        input.compact();
      }
    } catch (IOException e) {
      close();
    }
  }

  @Override
  public @Nullable SqlResult pollResult() {
    SqlResult polled = result;
    result = null;
    return polled != null || socket.isOpen()
        ? polled
        : SqlResult.forError(new SQLException("the connection is closed", "08006"));
  }

  @Override
  public void disconnect(Duration timeout) throws InterruptedException {
    long deadlineNanos = clock.getNanos() + timeout.toNanos();
    try {
      socket.shutdownOutput();
      while (socket.read(input.clear()) >= 0 && clock.getNanos() - deadlineNanos < 0) {
        clock.sleepMillis(1);
      }
    } catch (IOException e) {
      // The server has closed its end.
    } finally {
      close();
    }
  }

  @Override
  public void close() {
    try (connection) {
      socket.close();
    } catch (IOException | SQLException e) {
      // The driver cannot send its closing message on the closed socket.
    }
  }
}
