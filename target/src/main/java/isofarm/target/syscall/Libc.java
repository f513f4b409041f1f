package isofarm.target.syscall;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;

/** Linux system calls that the JDK lacks. Each returns -1 on failure. */
final class Libc {
  static final int EINTR = 4;
  static final int O_CLOEXEC = 0x80000;

  static {
    Native.register(Libc.class, Platform.C_LIBRARY_NAME);
  }

  private Libc() {}

  /** Returns {@code result} of the call {@code callName}, or throws its errno. */
  static int checkResult(String callName, long result) throws IOException {
    if (result < 0) {
      throw new IOException(callName + ": " + strerror(Native.getLastError()));
    }
    return (int) result;
  }

  static native String strerror(int errno);

  static native long syscall(long number, long first, long second, long third);

  static native int prctl(int option, long value, long unused3, long unused4, long unused5);

  static native int ioctl(int descriptor, long request, long[] structure);

  static native int ioctl(int descriptor, long request, long value);

  static native int poll(int[] structures, long count, int timeoutMillis);

  static native int close(int descriptor);

  static native int pipe2(int[] descriptors, int flags);

  static native int waitpid(int pid, int[] status, int options);

  static native int bind(int descriptor, byte[] address, int length);

  static native int connect(int descriptor, byte[] address, int length);

  static native int getsockname(int descriptor, byte[] address, int[] length);

  static native int getpeername(int descriptor, byte[] address, int[] length);

  static native int getsockopt(int descriptor, int level, int option, int[] value, int[] length);
}
