package isofarm.target.bundle;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * Compresses into independent zstd frames, each of which ends where a rolling hash of the last 64
 * bytes has a certain form (Xia et al., "FastCDC", 2016). An edit therefore changes only the nearby
 * frames, and a transfer can skip the others. The constants are part of every build's identity.
 */
final class FramingOutputStream extends OutputStream {
  private static final int MIN_FRAME_BYTES = 64 << 10;
  private static final int MAX_FRAME_BYTES = 512 << 10;

  /** With 16 bits, a frame ends 64 KiB after the minimum on average. */
  private static final long BOUNDARY_MASK = -1L << 48;

  /** The algorithm of {@link Random} is specified, so every JDK gives this table. */
  private static final long[] GEAR =
      LongStream.generate(new Random(1)::nextLong).limit(256).toArray();

  private final OutputStream output;
  private final ZstdCompressCtx compressor = new ZstdCompressCtx();
  private final byte[] buffer = new byte[MAX_FRAME_BYTES];
  private final byte[] frame = new byte[(int) Zstd.compressBound(MAX_FRAME_BYTES)];
  private int length;

  FramingOutputStream(OutputStream output) {
    this.output = output;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) throws IOException {
    for (int position = offset; position < offset + count; ) {
      int copiedCount = Math.min(offset + count - position, buffer.length - length);
      System.arraycopy(bytes, position, buffer, length, copiedCount);
      position += copiedCount;
      length += copiedCount;
      if (length == buffer.length) {
        writeFrame();
      }
    }
  }

  private void writeFrame() throws IOException {
    int size = findFrameEnd(buffer, length);
    output.write(frame, 0, compressor.compressByteArray(frame, 0, frame.length, buffer, 0, size));
    length -= size;
    System.arraycopy(buffer, size, buffer, 0, length);
  }

  private static int findFrameEnd(byte[] content, int contentLength) {
    long hash = 0;
    for (int index = MIN_FRAME_BYTES - Long.SIZE; index < contentLength; index++) {
      hash = (hash << 1) + GEAR[content[index] & 0xFF];
      if ((hash & BOUNDARY_MASK) == 0 && index >= MIN_FRAME_BYTES) {
        return index + 1;
      }
    }
    return contentLength;
  }

  @Override
  public void close() throws IOException {
    try (output;
        compressor) {
      while (length > 0) {
        writeFrame();
      }
    }
  }
}
