package isofarm.target.syscall;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.util.Collection;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The descriptor on which the notifications of one seccomp filter arrive. Constants and structure
 * layouts are those of linux/seccomp.h and linux/filter.h.
 */
final class Listener implements AutoCloseable {
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final int SYS_SECCOMP = 317;
  private static final int SET_MODE_FILTER = 1;
  private static final int FLAG_NEW_LISTENER = 8;

  /** Only SIGKILL interrupts a received call, as with a real disk. Needs Linux 5.19. */
  private static final int FLAG_WAIT_KILLABLE_RECV = 32;

  private static final long IOCTL_RECEIVE = 0xc0502100L;
  private static final long IOCTL_SEND = 0xc0182101L;
  private static final long IOCTL_ID_VALID = 0x40082102L;
  private static final long IOCTL_SET_FLAGS = 0x40082104L;
  private static final long SYNC_WAKE_UP = 1;

  private static final int BPF_LOAD_WORD = 0x20;
  private static final int BPF_JUMP_IF_EQUAL = 0x15;
  private static final int BPF_JUMP_IF_ANY_BIT = 0x45;
  private static final int BPF_RETURN = 0x06;
  private static final int RETURN_ALLOW = 0x7fff0000;
  private static final int RETURN_NOTIFY = 0x7fc00000;
  private static final int NUMBER_OFFSET = 0;
  private static final int ARCHITECTURE_OFFSET = 4;
  private static final int ARGUMENTS_OFFSET = 16;
  static final int AUDIT_ARCH_X86_64 = 0xc000003e;

  private static final int NOTIFICATION_WORD_COUNT = 10;
  private static final int POLLIN = 1;
  private static final int POLLHUP = 0x10;

  private final int descriptor;
  private boolean isClosed;

  private Listener(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Intercepts {@code calls} in the current thread and all that it starts, irrevocably. */
  static Listener installFilter(Collection<SystemCall> calls) throws IOException {
    long[] program = compileFilter(calls);
    // A sock_fprog of two words, and then the program. JNA's Memory could start a cleaner thread.
    long address = Native.malloc((2L + program.length) * Long.BYTES);
    try {
      new Pointer(address).write(0, new long[] {program.length, address + 2 * Long.BYTES}, 0, 2);
      new Pointer(address).write(2 * Long.BYTES, program, 0, program.length);
      Libc.checkResult("prctl", Libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
      int flags = FLAG_NEW_LISTENER | FLAG_WAIT_KILLABLE_RECV;
      int descriptor =
          Libc.checkResult("seccomp", Libc.syscall(SYS_SECCOMP, SET_MODE_FILTER, flags, address));
      // A scheduling hint, which kernels before 6.6 reject: run the supervisor on the caller's
      // core.
      Libc.ioctl(descriptor, IOCTL_SET_FLAGS, SYNC_WAKE_UP);
      return new Listener(descriptor);
    } finally {
      Native.free(address);
    }
  }

  private static long[] compileFilter(Collection<SystemCall> calls) {
    long notify = encodeInstruction(BPF_RETURN, 0, 0, RETURN_NOTIFY);
    long allow = encodeInstruction(BPF_RETURN, 0, 0, RETURN_ALLOW);
    LongStream.Builder program = LongStream.builder();
    program.add(encodeInstruction(BPF_LOAD_WORD, 0, 0, ARCHITECTURE_OFFSET));
    program.add(encodeInstruction(BPF_JUMP_IF_EQUAL, 1, 0, AUDIT_ARCH_X86_64)).add(notify);
    program.add(encodeInstruction(BPF_LOAD_WORD, 0, 0, NUMBER_OFFSET));
    for (SystemCall call : calls) {
      if (call.interceptedFlags == 0) {
        program.add(encodeInstruction(BPF_JUMP_IF_EQUAL, 0, 1, call.number)).add(notify);
      } else {
        int flagsOffset = ARGUMENTS_OFFSET + call.flagsArgumentIndex * Long.BYTES;
        program.add(encodeInstruction(BPF_JUMP_IF_EQUAL, 0, 4, call.number));
        program.add(encodeInstruction(BPF_LOAD_WORD, 0, 0, flagsOffset));
        program.add(encodeInstruction(BPF_JUMP_IF_ANY_BIT, 0, 1, call.interceptedFlags));
        program.add(notify).add(allow);
      }
    }
    return program.add(allow).build().toArray();
  }

  private static long encodeInstruction(long code, long skipIfTrue, long skipIfFalse, int operand) {
    return code | (skipIfTrue << 16) | (skipIfFalse << 24) | ((long) operand << 32);
  }

  /** Returns the words of the next seccomp_notif, or null once no process has the filter. */
  long @Nullable [] receiveNotification() {
    while (true) {
      // A pollfd: the descriptor, and then the requested and the returned events, of 16 bits each.
      int[] request = {descriptor, POLLIN};
      if (Libc.poll(request, 1, -1) > 0) {
        long[] words = new long[NOTIFICATION_WORD_COUNT];
        int events = request[1] >>> Short.SIZE;
        if ((events & POLLHUP) != 0) {
          return null;
        } else if ((events & POLLIN) != 0 && Libc.ioctl(descriptor, IOCTL_RECEIVE, words) == 0) {
          return words;
        }
        // A signal has interrupted the caller or this thread.
      }
    }
  }

  /** Returns whether the caller of notification {@code id} still waits. */
  synchronized boolean isPending(long id) {
    return !isClosed && callIoctl(IOCTL_ID_VALID, id);
  }

  /** Has no effect if the caller was killed. */
  synchronized void sendResponse(long id, int errno, long flags) {
    if (!isClosed) {
      callIoctl(IOCTL_SEND, id, 0, Integer.toUnsignedLong(-errno) | (flags << Integer.SIZE));
    }
  }

  private boolean callIoctl(long request, long... words) {
    while (Libc.ioctl(descriptor, request, words) != 0) {
      if (Native.getLastError() != Libc.EINTR) {
        return false;
      }
    }
    return true;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    Libc.close(descriptor);
  }
}
