package isofarm.target.thread;

import com.sun.jna.Native;
import com.sun.jna.Platform;

/** Linux system calls that the JDK lacks. Each returns -1 on failure. */
final class Libc {
  static {
    Native.register(Libc.class, Platform.C_LIBRARY_NAME);
  }

  private Libc() {}

  static native long ptrace(int request, int threadId, long address, long data);

  static native int waitpid(int threadId, int[] status, int options);

  static native int prctl(int option, long value, long unused3, long unused4, long unused5);

  static native int sched_setaffinity(int threadId, long byteCount, long[] mask);

  static native int getpriority(int which, int threadId);

  static native int setpriority(int which, int threadId, int nice);

  static native int sched_setscheduler(int threadId, int policy, int[] priority);
}
