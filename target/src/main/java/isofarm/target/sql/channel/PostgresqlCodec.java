package isofarm.target.sql.channel;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Set;

/** PostgreSQL's simple query protocol, for bytea columns under {@code bytea_output = escape}. */
public final class PostgresqlCodec extends WireCodec {
  /** A type byte, and a length that counts itself. */
  private static final int HEADER_SIZE = 5;

  private static final Set<String> WRITE_TAGS = Set.of("INSERT", "UPDATE", "DELETE", "MERGE");

  @Override
  ByteBuffer encodeQuery(byte[] sql) {
    ByteBuffer query = ByteBuffer.allocate(HEADER_SIZE + sql.length + 1);
    return query.put((byte) 'Q').putInt(query.capacity() - 1).put(sql).put((byte) 0).flip();
  }

  @Override
  int measureMessage(ByteBuffer input) {
    return input.remaining() < HEADER_SIZE ? -1 : 1 + input.getInt(input.position() + 1);
  }

  @Override
  boolean decodeMessage(ByteBuffer message) {
    byte type = message.get(0);
    message.position(HEADER_SIZE);
    switch (type) {
      case 'D' -> decodeDataRow(message);
      case 'C' -> decodeCommandTag(readText(message, message.remaining() - 1));
      case 'E' -> decodeError(readText(message, message.remaining()));
      default -> {}
    }
    return type == 'Z';
  }

  private void decodeDataRow(ByteBuffer row) {
    for (int count = row.getShort(); count > 0; count--) {
      cells.add(unescapeBytes(readText(row, Math.max(0, row.getInt()))));
    }
  }

  private static String unescapeBytes(String text) {
    // The only escapes are a doubled backslash and three octal digits, both as in Java.
    return text.indexOf('\\') < 0 ? text : text.translateEscapes();
  }

  private void decodeCommandTag(String tag) {
    int space = tag.indexOf(' ');
    if (space > 0 && WRITE_TAGS.contains(tag.substring(0, space))) {
      affectedRowCount += Long.parseLong(tag.substring(tag.lastIndexOf(' ') + 1));
    }
  }

  private void decodeError(String fields) {
    error = new SQLException(findField(fields, 'M'), findField(fields, 'C'));
  }

  /** Returns a field that is always present, and never the first. */
  private static String findField(String fields, char code) {
    int start = fields.indexOf("\0" + code) + 2;
    return fields.substring(start, fields.indexOf('\0', start));
  }
}
