package isofarm.sandbox.linux;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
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

  private static native long syscall(
      long number, long first, long second, long third, long fourth, long fifth);

  private static native long syscall(
      long number, long directory, byte[] path, byte[] result, long flags);

  private static native long syscall(
      long number, long directory, byte[] path, long mode, long device);

  public static native int memcmp(long first, long second, long length);

  public static native long memcpy(long target, long source, long length);

  static native long process_vm_readv(
      int pid, long local, long localCount, long remote, long remoteCount, long flags);

  static native long process_vm_writev(
      int pid, long local, long localCount, long remote, long remoteCount, long flags);

  public static native int posix_spawnp(
      int[] pid, String file, long actions, long attributes, Pointer arguments, Pointer variables);

  public static native int open(String path, int flags);

  private static native long syscall(long number, String path, byte[] result);

  public static native int utimensat(int directory, String path, byte[] times, int flags);

  static native long listxattr(String path, byte[] names, long size);

  static native long getxattr(String path, byte[] name, byte[] value, long size);

  static native int setxattr(String path, byte[] name, byte[] value, long size, int flags);

  static native int removexattr(String path, byte[] name);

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

  /** Like {@link #callKernel}, but throws for an error. */
  public static long requireCall(Syscall call, long first, long second, long third, long fourth)
      throws IOException {
    long result = callKernel(call, first, second, third, fourth);
    if (Errno.isError(result)) {
      throw new IOException(call + ": " + strerror((int) -result));
    }
    return result;
  }

  /**
   * Like {@link #readFileStatus}, for a C string relative to {@code directory}. Follows no link.
   */
  public static long readEntryStatus(int directory, byte[] path, byte[] status) {
    return syscall(
        Syscall.NEWFSTATAT.number, directory, path, status, 0x100 /* AT_SYMLINK_NOFOLLOW */);
  }

  /** Returns false if the kernel confirms that two descriptors have different file descriptions. */
  public static boolean mayShareDescription(int firstPid, int first, int secondPid, int second) {
    return syscall(Syscall.KCMP.number, firstPid, secondPid, 0 /* KCMP_FILE */, first, second) <= 0;
  }

  /** mknodat, for a C string relative to {@code directory}. Returns 0 or -1. */
  public static long createNode(int directory, byte[] path, int mode) {
    return syscall(Syscall.MKNODAT.number, directory, path, mode, 0L);
  }
}
