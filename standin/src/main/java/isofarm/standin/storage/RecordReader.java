package isofarm.standin.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Decodes the fields that {@link RecordWriter} wrote, in the same order. */
public final class RecordReader {
  private final ByteBuffer buffer;

  public RecordReader(byte[] bytes) {
    buffer = ByteBuffer.wrap(bytes);
  }

  public int readInt() {
    return buffer.getInt();
  }

  public long readLong() {
    return buffer.getLong();
  }

  public boolean readBoolean() {
    return buffer.get() != 0;
  }

  public byte[] readBytes() {
    return readContent(readInt());
  }

  public String readString() {
    return requireNonNull(readNullableString());
  }

  public @Nullable String readNullableString() {
    int length = readInt();
    return length == RecordWriter.NULL_LENGTH ? null : new String(readContent(length), ISO_8859_1);
  }

  private byte[] readContent(int length) {
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }
}
