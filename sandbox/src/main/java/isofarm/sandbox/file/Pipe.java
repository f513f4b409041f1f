package isofarm.sandbox.file;

import static isofarm.sandbox.file.PollEvents.POLLERR;
import static isofarm.sandbox.file.PollEvents.POLLHUP;
import static isofarm.sandbox.file.PollEvents.POLLIN;
import static isofarm.sandbox.file.PollEvents.POLLOUT;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EBADF;
import static isofarm.sandbox.linux.Errno.EPIPE;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A pipe with the kernel's default capacity. */
public final class Pipe {
  private static final int CAPACITY = 65536;

  /** Writes up to this length are atomic. */
  private static final int PIPE_BUF = 4096;

  public final VirtualFile reader = new Reader();
  public final VirtualFile writer = new Writer();
  private final ByteQueue buffer = new ByteQueue();
  private boolean isReaderClosed;
  private boolean isWriterClosed;

  private int getFreeByteCount() {
    return CAPACITY - buffer.getByteCount();
  }

  private final class Reader extends VirtualFile {
    @Override
    public int getReadyEvents() {
      return (buffer.isEmpty() ? 0 : POLLIN) | (isWriterClosed ? POLLHUP : 0);
    }

    @Override
    public int readData(ByteBuffer target, boolean isPeek) {
      if (buffer.isEmpty()) {
        return isWriterClosed || !target.hasRemaining() ? 0 : -EAGAIN;
      }
      boolean wasFull = getFreeByteCount() < PIPE_BUF;
      int byteCount = buffer.readBytes(target, isPeek);
      if (wasFull) {
        writer.notifyWaiters(POLLOUT);
      }
      return byteCount;
    }

    @Override
    public int writeData(byte[] bytes) {
      return -EBADF;
    }

    @Override
    public int getReadableByteCount() {
      return buffer.getByteCount();
    }

    @Override
    public void closeFile() {
      super.closeFile();
      isReaderClosed = true;
      writer.notifyWaiters(POLLERR);
    }
  }

  private final class Writer extends VirtualFile {
    @Override
    public int getReadyEvents() {
      return (getFreeByteCount() >= PIPE_BUF ? POLLOUT : 0) | (isReaderClosed ? POLLERR : 0);
    }

    @Override
    public int readData(ByteBuffer target, boolean isPeek) {
      return -EBADF;
    }

    @Override
    public int writeData(byte[] bytes) {
      if (bytes.length == 0) {
        return 0;
      } else if (isReaderClosed) {
        return -EPIPE;
      } else if (getFreeByteCount() < Math.min(bytes.length, PIPE_BUF)) {
        return -EAGAIN;
      }
      int length = Math.min(bytes.length, getFreeByteCount());
      buffer.addSegment(length == bytes.length ? bytes : Arrays.copyOf(bytes, length));
      reader.notifyWaiters(POLLIN);
      return length;
    }

    @Override
    public void closeFile() {
      super.closeFile();
      isWriterClosed = true;
      reader.notifyWaiters(POLLHUP);
    }
  }
}
