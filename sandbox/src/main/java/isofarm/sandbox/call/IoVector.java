package isofarm.sandbox.call;

import static isofarm.sandbox.linux.Errno.EINVAL;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.ErrnoException;
import isofarm.sandbox.linux.Memory;

/** The buffers of one read or write, as pairs of an address and a length. */
final class IoVector {
  private static final int MAX_ELEMENT_COUNT = 1024;

  private final Memory memory;
  private final long[] elements;
  private final long length;

  private IoVector(Memory memory, long... elements) {
    this.memory = memory;
    this.elements = elements;
    long sum = 0;
    for (int index = 1; index < elements.length; index += 2) {
      sum += elements[index];
      if (elements[index] < 0 || sum < 0) {
        throw new ErrnoException(EINVAL);
      }
    }
    length = sum;
  }

  /** Returns the buffer in the second and third argument. */
  static IoVector fromArguments(GuestThread thread) {
    return new IoVector(thread.memory, thread.getArgument(1), thread.getArgument(2));
  }

  /** Reads an array of struct iovec. */
  static IoVector readVector(GuestThread thread, long address, long count) {
    if (count < 0 || count > MAX_ELEMENT_COUNT) {
      throw new ErrnoException(EINVAL);
    }
    long[] elements = new long[2 * (int) count];
    thread.memory.readStructure(address, elements.length * Long.BYTES).asLongBuffer().get(elements);
    return new IoVector(thread.memory, elements);
  }

  long getLength() {
    return length;
  }

  /** Returns at most {@code maxLength} of the bytes after the first {@code offset}. */
  byte[] gatherBytes(long offset, int maxLength) {
    byte[] bytes = new byte[(int) Math.min(length - offset, maxLength)];
    copyBytes(offset, bytes, bytes.length, false);
    return bytes;
  }

  /** Stores the first {@code count} of {@code bytes} after the first {@code offset} bytes. */
  void scatterBytes(long offset, byte[] bytes, int count) {
    copyBytes(offset, bytes, count, true);
  }

  private void copyBytes(long offset, byte[] bytes, int count, boolean isWrite) {
    long skipCount = offset;
    int copiedCount = 0;
    for (int index = 0; copiedCount < count; index += 2) {
      long skipped = Math.min(skipCount, elements[index + 1]);
      int chunkLength = (int) Math.min(elements[index + 1] - skipped, (long) count - copiedCount);
      if (isWrite) {
        memory.writeBytes(elements[index] + skipped, bytes, copiedCount, chunkLength);
      } else {
        memory.readBytes(elements[index] + skipped, bytes, copiedCount, chunkLength);
      }
      skipCount -= skipped;
      copiedCount += chunkLength;
    }
  }
}
