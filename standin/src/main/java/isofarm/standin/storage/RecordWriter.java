package isofarm.standin.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes the fields of a log record or message, for {@link RecordReader}. */
public final class RecordWriter {
  static final int NULL_LENGTH = -1;

  private ByteBuffer buffer = ByteBuffer.allocate(128);

  public RecordWriter writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
    return this;
  }

  public RecordWriter writeLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
    return this;
  }

  public RecordWriter writeBoolean(boolean value) {
    reserveBytes(1).put((byte) (value ? 1 : 0));
    return this;
  }

  /** Writes the length of {@code bytes} and then their content. */
  public RecordWriter writeBytes(byte[] bytes) {
    reserveBytes(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    return this;
  }

  /** Writes a string whose characters each stand for one byte. */
  public RecordWriter writeString(@Nullable String value) {
    return value == null ? writeInt(NULL_LENGTH) : writeBytes(value.getBytes(ISO_8859_1));
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer = ByteBuffer.allocate(2 * buffer.capacity() + byteCount).put(buffer.flip());
    }
    return buffer;
  }
}
