package isofarm.history.format;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;

/** Reports an upper estimate of the heap that parsing the JSON read through it allocates. */
public final class JsonHeapMeter extends InputStream {
  /** A parser holds a long text as characters, and then as a string. */
  private static final int HEAP_BYTES_PER_BYTE = 3;

  private static final int OBJECT_BYTES = 200;
  private static final int ARRAY_BYTES = 112;
  private static final int ELEMENT_BYTES = 40;

  private final InputStream input;
  private final LongConsumer heapCharge;
  private boolean isInString;
  private boolean isEscaped;

  /** {@code heapCharge} receives a byte count before the parser sees the input, and may throw. */
  public JsonHeapMeter(InputStream input, LongConsumer heapCharge) {
    this.input = input;
    this.heapCharge = heapCharge;
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : buffer[0] & 0xff;
  }

  @Override
  public int read(byte[] buffer, int offset, int maxLength) throws IOException {
    int length = input.read(buffer, offset, maxLength);
    long heapBytes = (long) HEAP_BYTES_PER_BYTE * Math.max(0, length);
    int endIndex = offset + length;
    for (int index = offset; index < endIndex; index++) {
      if (isInString && !isEscaped) {
        index = skipPlainText(buffer, index, endIndex);
      }
      if (index < endIndex) {
        heapBytes += estimateStructureBytes(buffer[index]);
      }
    }
    heapCharge.accept(heapBytes);
    return length;
  }

  /** Returns the index of the next quote or backslash, or {@code endIndex}. */
  private static int skipPlainText(byte[] buffer, int startIndex, int endIndex) {
    int index = startIndex;
    while (index < endIndex && buffer[index] != '"' && buffer[index] != '\\') {
      index++;
    }
    return index;
  }

  private int estimateStructureBytes(byte character) {
    if (isInString) {
      isInString = isEscaped || character != '"';
      isEscaped = !isEscaped && character == '\\';
      return 0;
    }
    isInString = character == '"';
    return switch (character) {
      case '{' -> OBJECT_BYTES;
      case '[' -> ARRAY_BYTES;
      case ',' -> ELEMENT_BYTES;
      default -> 0;
    };
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
