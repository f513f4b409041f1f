package isofarm.history.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdOutputStream;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Writes LEB128 integers and length-prefixed strings into one checksummed zstd frame. */
final class BinaryWriter {
  private static final int COMPRESSION_LEVEL = 3;

  private final OutputStream output;

  @FunctionalInterface
  interface Content {
    void writeTo(BinaryWriter writer) throws IOException;
  }

  private BinaryWriter(OutputStream output) {
    this.output = output;
  }

  /** Returns a frame that holds {@code kind}, {@code version} and {@code content}. */
  static byte[] writeFrame(String kind, int version, Content content) {
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    try (OutputStream output =
        new FastBufferedOutputStream(
            new ZstdOutputStream(frame, COMPRESSION_LEVEL).setChecksum(true))) {
      BinaryWriter writer = new BinaryWriter(output);
      writer.writeString(kind);
      writer.writeInteger(version);
      content.writeTo(writer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return frame.toByteArray();
  }

  void writeInteger(int value) throws IOException {
    int remainder = value;
    while ((remainder & ~0x7f) != 0) {
      output.write(remainder | 0x80);
      remainder >>>= 7;
    }
    output.write(remainder);
  }

  void writeString(String text) throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    writeInteger(bytes.length);
    output.write(bytes);
  }
}
