package isofarm.history.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStream;
import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;

/** Reads a frame of {@link BinaryWriter}, with a limit on its decompressed size. */
final class BinaryReader {
  private static final long MAXIMUM_FRAME_BYTES = 1L << 30;
  private static final int MAXIMUM_STRING_BYTES = 64 << 20;

  /** The headers of a string and its array, and a reference in a growing list. */
  private static final int STRING_HEAP_BYTES = 52;

  private final InputStream input;
  private final LongConsumer heapCharge;
  private long remainingBytes = MAXIMUM_FRAME_BYTES;

  @FunctionalInterface
  interface Content<T> {
    T readFrom(BinaryReader reader) throws IOException;
  }

  private BinaryReader(InputStream input, LongConsumer heapCharge) {
    this.heapCharge = heapCharge;
    this.input = input;
  }

  /** Decodes a frame of {@code kind}, or throws {@link InvalidInputException}. */
  static <T> T readFrame(String kind, byte[] frame, LongConsumer heapCharge, Content<T> content) {
    try (InputStream input =
        new FastBufferedInputStream(new ZstdInputStream(new ByteArrayInputStream(frame)))) {
      BinaryReader reader = new BinaryReader(input, heapCharge);
      if (!reader.readString().equals(kind)) {
        throw new IOException("the header names other content");
      }
      FormatVersion.checkVersion(Integer.toString(reader.readInteger()));
      T result = content.readFrom(reader);
      // Reading the end of the frame verifies its checksum.
      if (input.read() >= 0) {
        throw new IOException("data follows the end of the content");
      }
      return result;
    } catch (IOException e) {
      throw new InvalidInputException("invalid " + kind + ": " + InputFiles.describeFailure(e), e);
    }
  }

  int readInteger() throws IOException {
    int value = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      consumeBytes(1);
      int next = input.read();
      if (next < 0) {
        throw new EOFException();
      }
      value |= (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new IOException("an integer has more than 5 bytes");
  }

  /** Reads an integer in the range 0 to {@code maximum}. */
  int readCount(String name, int maximum) throws IOException {
    int value = readInteger();
    if (value < 0 || value > maximum) {
      throw new IOException(name + " " + value + " is outside the range 0 to " + maximum);
    }
    return value;
  }

  /** Reports an allocation to the caller of {@link #readFrame}, which may refuse it. */
  void chargeHeap(long byteCount) {
    heapCharge.accept(byteCount);
  }

  String readString() throws IOException {
    byte[] bytes = readBytes();
    if (bytes.length == 0) {
      return "";
    }
    String text = new String(bytes, UTF_8);
    // Only a text of ASCII characters certainly takes one byte for each.
    boolean isAscii = text.length() == bytes.length && text.indexOf('\ufffd') < 0;
    chargeHeap(STRING_HEAP_BYTES + (isAscii ? 1L : 2L) * text.length());
    return text;
  }

  /** Reads a string that the caller parses as JSON. */
  InputStream readJson() throws IOException {
    return new JsonHeapMeter(new ByteArrayInputStream(readBytes()), heapCharge);
  }

  private byte[] readBytes() throws IOException {
    int length = readCount("string length", MAXIMUM_STRING_BYTES);
    consumeBytes(length);
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException();
    }
    return bytes;
  }

  private void consumeBytes(int count) throws IOException {
    remainingBytes -= count;
    if (remainingBytes < 0) {
      throw new IOException("the content exceeds the limit of " + MAXIMUM_FRAME_BYTES + " bytes");
    }
  }
}
