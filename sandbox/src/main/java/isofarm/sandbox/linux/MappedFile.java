package isofarm.sandbox.linux;

import static isofarm.sandbox.linux.OpenFlags.O_CLOEXEC;
import static isofarm.sandbox.linux.OpenFlags.O_RDWR;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.MUNMAP;

import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;

/** A mapping that ends at {@link #close}. One of FileChannel lasts until a garbage collection. */
public final class MappedFile implements AutoCloseable {
  private static final int PROT_READ = 1;
  private static final int PROT_WRITE = 2;
  private static final int MAP_SHARED = 1;

  /** Must not be used after {@link #close}. */
  public final ByteBuffer bytes;

  private final long address;

  public MappedFile(Path path, int size, boolean isWritable) throws IOException {
    int descriptor = Libc.open(path.toString(), O_CLOEXEC | (isWritable ? O_RDWR : 0));
    address =
        Libc.mmap(0, size, PROT_READ | (isWritable ? PROT_WRITE : 0), MAP_SHARED, descriptor, 0);
    Libc.callKernel(CLOSE, descriptor, 0, 0, 0);
    if (address == -1) {
      throw new IOException("cannot map " + size + " bytes of " + path);
    }
    bytes = new Pointer(address).getByteBuffer(0, size).order(ByteOrder.LITTLE_ENDIAN);
  }

  @Override
  public void close() {
    Libc.callKernel(MUNMAP, address, bytes.capacity(), 0, 0);
  }
}
