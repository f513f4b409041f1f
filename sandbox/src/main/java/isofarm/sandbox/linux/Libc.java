package isofarm.sandbox.linux;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;

/** C library functions. Hot paths pass only primitive arguments, so JNA copies nothing. */
public final class Libc {
  static {
    Native.register(Libc.class, Platform.C_LIBRARY_NAME);
  }

  private Libc() {}

  private static native long syscall(long number, long first, long second, long third, long fourth);

  static native long process_vm_readv(
      int pid, long local, long localCount, long remote, long remoteCount, long flags);

  static native long process_vm_writev(
      int pid, long local, long localCount, long remote, long remoteCount, long flags);

  public static native int posix_spawnp(
      int[] pid, String file, long actions, long attributes, Pointer arguments, Pointer variables);

  public static native int open(String path, int flags);

  private static native long syscall(long number, String path, byte[] result);

  public static native int utimensat(int directory, String path, byte[] times, int flags);

  public static native int inotify_add_watch(int descriptor, String path, int mask);

  public static native long read(int descriptor, byte[] bytes, long length);

  public static native long mmap(
      long address, long length, int protection, int flags, int descriptor, long offset);

  public static native long getauxval(long type);

  public static native int sched_getcpu();

  public static native String strerror(int errno);

  /** Returns the result, or the negated error number. */
  public static long callKernel(Syscall call, long first, long second, long third, long fourth) {
    long result = syscall(call.number, first, second, third, fourth);
    return result == -1 ? -Native.getLastError() : result;
  }

  /** Fills a struct stat, and returns 0 or -1. Older C libraries do not export stat. */
  public static long readFileStatus(Path file, byte[] status) {
    return syscall(Syscall.STAT.number, file.toString(), status);
  }

  public static ByteBuffer allocateBuffer(int size) {
    return ByteBuffer.allocateDirect(size).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns a zeroed heap buffer with the kernel's byte order. */
  public static ByteBuffer createStructure(int size) {
    return ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the array behind a result of {@link #createStructure}. */
  @SuppressWarnings("ByteBufferBackingArray")
  public static byte[] getBytes(ByteBuffer structure) {
    return structure.array();
  }

  public static long getAddress(ByteBuffer directBuffer) {
    return Pointer.nativeValue(Native.getDirectBufferPointer(directBuffer));
  }
}
