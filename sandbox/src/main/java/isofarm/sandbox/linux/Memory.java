package isofarm.sandbox.linux;

import static isofarm.sandbox.linux.Errno.EFAULT;
import static isofarm.sandbox.linux.Errno.ENAMETOOLONG;

import com.sun.jna.Native;
import isofarm.sandbox.error.SandboxException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The memory of a tracee. An invalid address throws {@link ErrnoException} with EFAULT. */
public final class Memory {
  private static final int SHORT_STRING_LENGTH = 256;
  private static final int PATH_MAX = 4096;

  private final Tracer tracer;
  private final Tracee tracee;

  Memory(Tracer tracer, Tracee tracee) {
    this.tracer = tracer;
    this.tracee = tracee;
  }

  public int readInt(long address) {
    transferAll(address, Integer.BYTES, false);
    return tracer.data.getInt(0);
  }

  public long readLong(long address) {
    transferAll(address, Long.BYTES, false);
    return tracer.data.getLong(0);
  }

  public void readBytes(long address, byte[] target, int targetOffset, int length) {
    for (int offset = 0; offset < length; offset += Tracer.BUFFER_SIZE) {
      int chunkLength = Math.min(length - offset, Tracer.BUFFER_SIZE);
      transferAll(address + offset, chunkLength, false);
      tracer.data.get(0, target, targetOffset + offset, chunkLength);
    }
  }

  public ByteBuffer readStructure(long address, int length) {
    ByteBuffer structure = Libc.createStructure(length);
    readBytes(address, Libc.getBytes(structure), 0, length);
    return structure;
  }

  /** Returns a C string, with one character for each byte. */
  public String readString(long address) {
    for (int limit : new int[] {SHORT_STRING_LENGTH, PATH_MAX}) {
      int byteCount = transferBytes(address, limit, false);
      for (int length = 0; length < byteCount; length++) {
        if (tracer.data.get(length) == 0) {
          byte[] bytes = new byte[length];
          tracer.data.get(0, bytes);
          return new String(bytes, StandardCharsets.ISO_8859_1);
        }
      }
      if (byteCount < limit) {
        throw new ErrnoException(EFAULT);
      }
    }
    throw new ErrnoException(ENAMETOOLONG);
  }

  /** Like {@link #readInt}, but the bytes that are not readable are 0. */
  public int readIntOrZero(long address) {
    return readAvailableBytes(address, Integer.BYTES).getInt(0);
  }

  /** Like {@link #readStructure} for a short length, but unreadable bytes are 0. */
  public ByteBuffer readAvailableBytes(long address, int length) {
    return Libc.createStructure(length)
        .put(0, tracer.data, 0, transferBytes(address, length, false));
  }

  /** Like {@link #readAvailableBytes}, but the buffer ends at the first unreadable byte. */
  public ByteBuffer readPrefix(long address, int length) {
    int byteCount = transferBytes(address, length, false);
    return Libc.createStructure(byteCount).put(0, tracer.data, 0, byteCount);
  }

  public void writeInt(long address, int value) {
    tracer.data.putInt(0, value);
    transferAll(address, Integer.BYTES, true);
  }

  public void writeLongs(long address, long... values) {
    for (int index = 0; index < values.length; index++) {
      tracer.data.putLong(index * Long.BYTES, values[index]);
    }
    transferAll(address, values.length * Long.BYTES, true);
  }

  public void writeBytes(long address, byte[] source) {
    writeBytes(address, source, 0, source.length);
  }

  public void writeBytes(long address, byte[] source, int sourceOffset, int length) {
    for (int offset = 0; offset < length; offset += Tracer.BUFFER_SIZE) {
      int chunkLength = Math.min(length - offset, Tracer.BUFFER_SIZE);
      tracer.data.put(0, source, sourceOffset + offset, chunkLength);
      transferAll(address + offset, chunkLength, true);
    }
  }

  /** Does nothing if {@code address} is null. */
  public void writeZeros(long address, int length) {
    if (address != 0) {
      writeBytes(address, new byte[length]);
    }
  }

  /** Copies between the tracee's {@code address} and this process's {@code localAddress}. */
  public void copyBytes(long address, long localAddress, int length, boolean isWrite) {
    if (transferBytes(address, localAddress, length, isWrite) != length) {
      throw new ErrnoException(EFAULT);
    }
  }

  private void transferAll(long address, int length, boolean isWrite) {
    if (transferBytes(address, length, isWrite) != length) {
      throw new ErrnoException(EFAULT);
    }
  }

  /** Returns the number of bytes before the first invalid page. */
  private int transferBytes(long address, int length, boolean isWrite) {
    return transferBytes(address, tracer.dataAddress, length, isWrite);
  }

  private int transferBytes(long address, long localAddress, int length, boolean isWrite) {
    int hostTid = tracee.hostTid;
    tracer.control.putLong(16, localAddress).putLong(24, length);
    tracer.control.putLong(32, address).putLong(40, length);
    long local = tracer.controlAddress + 16;
    long remote = tracer.controlAddress + 32;
    long byteCount =
        isWrite
            ? Libc.process_vm_writev(hostTid, local, 1, remote, 1, 0)
            : Libc.process_vm_readv(hostTid, local, 1, remote, 1, 0);
    if (byteCount < 0 && Native.getLastError() != EFAULT) {
      throw new SandboxException(
          "cannot access the memory of thread "
              + hostTid
              + ": "
              + Libc.strerror(Native.getLastError()));
    }
    return (int) Math.max(0, byteCount);
  }
}
