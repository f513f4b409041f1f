package isofarm.sandbox.file;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;

/** The receive buffer of a pipe or socket. */
public final class ByteQueue {
  private final ArrayDeque<byte[]> segments = new ArrayDeque<>();
  private int firstSegmentOffset;
  private int byteCount;

  public int getByteCount() {
    return byteCount;
  }

  public boolean isEmpty() {
    return segments.isEmpty();
  }

  public void addSegment(byte[] bytes) {
    segments.add(bytes);
    byteCount += bytes.length;
  }

  /** Copies as many bytes as fit into {@code target}, and returns their number. */
  public int readBytes(ByteBuffer target, boolean isPeek) {
    int copiedCount = 0;
    int offset = firstSegmentOffset;
    for (Iterator<byte[]> iterator = segments.iterator(); iterator.hasNext(); ) {
      byte[] segment = iterator.next();
      int length = Math.min(target.remaining(), segment.length - offset);
      target.put(segment, offset, length);
      copiedCount += length;
      offset += length;
      if (offset < segment.length) {
        break;
      }
      offset = 0;
      if (!isPeek) {
        iterator.remove();
      }
    }
    if (!isPeek) {
      firstSegmentOffset = offset;
      byteCount -= copiedCount;
    }
    return copiedCount;
  }

  /** Copies what fits of the first segment, discards the rest, and returns its whole length. */
  public int readSegment(ByteBuffer target, boolean isPeek) {
    byte[] segment = isPeek ? segments.element() : segments.remove();
    target.put(segment, 0, Math.min(segment.length, target.remaining()));
    byteCount -= isPeek ? 0 : segment.length;
    return segment.length;
  }
}
