package isofarm.target.sql.channel;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;

/** COM_QUERY and the text result sets of MySQL and MariaDB, under CLIENT_DEPRECATE_EOF. */
public final class MysqlCodec extends WireCodec {
  /** A payload length of three bytes, and a sequence number. */
  private static final int HEADER_SIZE = 4;

  private static final byte COM_QUERY = 3;
  private static final int OK_PACKET = 0x00;

  /** Ends the rows. A row starts with this byte only if a column has 16 MiB. */
  private static final int EOF_PACKET = 0xfe;

  private static final int ERROR_PACKET = 0xff;
  private static final int NULL_COLUMN = 0xfb;
  private static final int SERVER_MORE_RESULTS_EXIST = 0x08;
  private static final int SQLSTATE_LENGTH = 5;

  private boolean isInResultSet;
  private long pendingColumnCount;

  @Override
  ByteBuffer encodeQuery(byte[] sql) {
    ByteBuffer query = ByteBuffer.allocate(HEADER_SIZE + 1 + sql.length);
    return query
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(1 + sql.length)
        .put(COM_QUERY)
        .put(sql)
        .flip();
  }

  @Override
  int measureMessage(ByteBuffer input) {
    return input.remaining() < HEADER_SIZE
        ? -1
        : HEADER_SIZE + (Integer.reverseBytes(input.getInt(input.position())) & 0xffffff);
  }

  @Override
  boolean decodeMessage(ByteBuffer message) {
    message.order(ByteOrder.LITTLE_ENDIAN).position(HEADER_SIZE);
    int type = Byte.toUnsignedInt(message.get(HEADER_SIZE));
    if (type == ERROR_PACKET) {
      isInResultSet = false;
      decodeError(message.position(HEADER_SIZE + 1));
      return true;
    } else if (type == (isInResultSet ? EOF_PACKET : OK_PACKET)) {
      return decodeStatementEnd(message.position(HEADER_SIZE + 1));
    } else if (!isInResultSet) {
      isInResultSet = true;
      pendingColumnCount = readInteger(message);
    } else if (pendingColumnCount > 0) {
      pendingColumnCount--;
    } else {
      while (message.hasRemaining()) {
        boolean isNull = Byte.toUnsignedInt(message.get(message.position())) == NULL_COLUMN;
        int length = (int) readInteger(message);
        cells.add(isNull ? "" : readText(message, length));
      }
    }
    return false;
  }

  /** Returns whether the statement was the last of its text. */
  private boolean decodeStatementEnd(ByteBuffer packet) {
    long rowCount = readInteger(packet);
    affectedRowCount += isInResultSet ? 0 : rowCount;
    isInResultSet = false;
    long unusedInsertId = readInteger(packet);
    return (packet.getShort() & SERVER_MORE_RESULTS_EXIST) == 0;
  }

  private void decodeError(ByteBuffer packet) {
    int code = Short.toUnsignedInt(packet.getShort());
    String state = readText(packet, 1 + SQLSTATE_LENGTH).substring(1);
    error = new SQLException(readText(packet, packet.remaining()), state, code);
  }

  /** Reads a length-encoded integer. */
  private static long readInteger(ByteBuffer packet) {
    int first = Byte.toUnsignedInt(packet.get());
    return switch (first) {
      case 0xfc -> Short.toUnsignedInt(packet.getShort());
      case 0xfd ->
          Short.toUnsignedInt(packet.getShort()) | Byte.toUnsignedLong(packet.get()) << Short.SIZE;
      case 0xfe -> packet.getLong();
      default -> first;
    };
  }
}
