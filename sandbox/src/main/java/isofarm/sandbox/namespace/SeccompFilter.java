package isofarm.sandbox.namespace;

import static isofarm.sandbox.linux.Errno.ENOSYS;
import static isofarm.sandbox.linux.Syscall.ARCH_PRCTL;
import static isofarm.sandbox.linux.Syscall.BRK;
import static isofarm.sandbox.linux.Syscall.CAPGET;
import static isofarm.sandbox.linux.Syscall.CLONE3;
import static isofarm.sandbox.linux.Syscall.FADVISE64;
import static isofarm.sandbox.linux.Syscall.GETCWD;
import static isofarm.sandbox.linux.Syscall.GETEGID;
import static isofarm.sandbox.linux.Syscall.GETEUID;
import static isofarm.sandbox.linux.Syscall.GETGID;
import static isofarm.sandbox.linux.Syscall.GETPID;
import static isofarm.sandbox.linux.Syscall.GETRESGID;
import static isofarm.sandbox.linux.Syscall.GETRESUID;
import static isofarm.sandbox.linux.Syscall.GETRLIMIT;
import static isofarm.sandbox.linux.Syscall.GETTID;
import static isofarm.sandbox.linux.Syscall.GETUID;
import static isofarm.sandbox.linux.Syscall.GET_ROBUST_LIST;
import static isofarm.sandbox.linux.Syscall.LSEEK;
import static isofarm.sandbox.linux.Syscall.MADVISE;
import static isofarm.sandbox.linux.Syscall.MEMBARRIER;
import static isofarm.sandbox.linux.Syscall.MLOCK;
import static isofarm.sandbox.linux.Syscall.MLOCK2;
import static isofarm.sandbox.linux.Syscall.MLOCKALL;
import static isofarm.sandbox.linux.Syscall.MMAP;
import static isofarm.sandbox.linux.Syscall.MPROTECT;
import static isofarm.sandbox.linux.Syscall.MREMAP;
import static isofarm.sandbox.linux.Syscall.MUNLOCK;
import static isofarm.sandbox.linux.Syscall.MUNLOCKALL;
import static isofarm.sandbox.linux.Syscall.MUNMAP;
import static isofarm.sandbox.linux.Syscall.PREAD64;
import static isofarm.sandbox.linux.Syscall.PREADV;
import static isofarm.sandbox.linux.Syscall.READAHEAD;
import static isofarm.sandbox.linux.Syscall.RSEQ;
import static isofarm.sandbox.linux.Syscall.RT_SIGPENDING;
import static isofarm.sandbox.linux.Syscall.RT_SIGPROCMASK;
import static isofarm.sandbox.linux.Syscall.SET_ROBUST_LIST;
import static isofarm.sandbox.linux.Syscall.SET_TID_ADDRESS;
import static isofarm.sandbox.linux.Syscall.SIGALTSTACK;
import static isofarm.sandbox.linux.Syscall.UMASK;
import static isofarm.sandbox.linux.Syscall.UNAME;

import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Syscall;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Builds the BPF program that decides which system calls stop for the supervisor. */
final class SeccompFilter {
  /** Calls that never block, change no file, and whose results depend only on earlier calls. */
  private static final List<Syscall> UNTRACED_CALLS =
      List.of(
          MUNMAP,
          BRK,
          MREMAP,
          MLOCK,
          MLOCK2,
          MUNLOCK,
          MLOCKALL,
          MUNLOCKALL,
          MEMBARRIER,
          RT_SIGPROCMASK,
          RT_SIGPENDING,
          SIGALTSTACK,
          GETPID,
          GETTID,
          GETUID,
          GETGID,
          GETEUID,
          GETEGID,
          GETRESUID,
          GETRESGID,
          GETCWD,
          GETRLIMIT,
          UMASK,
          UNAME,
          CAPGET,
          ARCH_PRCTL,
          SET_ROBUST_LIST,
          GET_ROBUST_LIST,
          SET_TID_ADDRESS,
          LSEEK,
          PREAD64,
          PREADV,
          READAHEAD);

  /**
   * Calls that fail with ENOSYS without a stop. The C library makes them for each thread, and has a
   * fallback.
   */
  private static final List<Syscall> ABSENT_CALLS = List.of(RSEQ, CLONE3);

  private static final int LOAD = 0x20;
  private static final int AND = 0x54;
  private static final int JUMP_IF_EQUAL = 0x15;
  private static final int RETURN = 6;
  private static final int RETURN_ALLOW = 0x7fff0000;
  private static final int RETURN_TRACE = 0x7ff00000;
  private static final int RETURN_ENOSYS = 0x50000 | ENOSYS;
  private static final int NUMBER_OFFSET = 0;
  private static final int ARCHITECTURE_OFFSET = 4;
  private static final int PROTECTION_OFFSET = 32;
  private static final int MMAP_FLAGS_OFFSET = 40;
  private static final int ADVICE_OFFSET = 40;
  private static final int MEMORY_ADVICE_OFFSET = 32;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_PAGEOUT = 21;
  private static final int AUDIT_ARCH_X86_64 = 0xc000003e;
  private static final int PROT_WRITE = 2;
  private static final int MAP_SHARED = 1;
  private static final int MAP_ANONYMOUS = 0x20;

  private final ByteBuffer program = Libc.createStructure(4096);

  private SeccompFilter() {}

  static byte[] buildProgram() {
    SeccompFilter filter = new SeccompFilter();
    filter.addInstruction(LOAD, 0, 0, ARCHITECTURE_OFFSET);
    filter.addInstruction(JUMP_IF_EQUAL, 1, 0, AUDIT_ARCH_X86_64);
    filter.addInstruction(RETURN, 0, 0, RETURN_ENOSYS);
    filter.addInstruction(LOAD, 0, 0, NUMBER_OFFSET);
    UNTRACED_CALLS.forEach(call -> filter.addRule(JUMP_IF_EQUAL, call.number, RETURN_ALLOW));
    ABSENT_CALLS.forEach(call -> filter.addRule(JUMP_IF_EQUAL, call.number, RETURN_ENOSYS));
    // The disk model must see a mapped file become writable.
    filter.addInstruction(JUMP_IF_EQUAL, 0, 5, MPROTECT.number);
    filter.addInstruction(LOAD, 0, 0, PROTECTION_OFFSET);
    filter.addInstruction(AND, 0, 0, PROT_WRITE);
    filter.addRule(JUMP_IF_EQUAL, 0, RETURN_ALLOW);
    filter.addInstruction(RETURN, 0, 0, RETURN_TRACE);
    // The disk model must see a file's pages leave the cache.
    filter.addInstruction(JUMP_IF_EQUAL, 0, 4, FADVISE64.number);
    filter.addInstruction(LOAD, 0, 0, ADVICE_OFFSET);
    filter.addRule(JUMP_IF_EQUAL, POSIX_FADV_DONTNEED, RETURN_TRACE);
    filter.addInstruction(RETURN, 0, 0, RETURN_ALLOW);
    // It must also see them leave a page table.
    filter.addInstruction(JUMP_IF_EQUAL, 0, 6, MADVISE.number);
    filter.addInstruction(LOAD, 0, 0, MEMORY_ADVICE_OFFSET);
    filter.addRule(JUMP_IF_EQUAL, MADV_DONTNEED, RETURN_TRACE);
    filter.addRule(JUMP_IF_EQUAL, MADV_PAGEOUT, RETURN_TRACE);
    filter.addInstruction(RETURN, 0, 0, RETURN_ALLOW);
    // Only private anonymous mappings are untraced.
    filter.addInstruction(JUMP_IF_EQUAL, 0, 4, MMAP.number);
    filter.addInstruction(LOAD, 0, 0, MMAP_FLAGS_OFFSET);
    filter.addInstruction(AND, 0, 0, MAP_ANONYMOUS | MAP_SHARED);
    filter.addRule(JUMP_IF_EQUAL, MAP_ANONYMOUS, RETURN_ALLOW);
    filter.addInstruction(RETURN, 0, 0, RETURN_TRACE);
    return Arrays.copyOf(Libc.getBytes(filter.program), filter.program.position());
  }

  private void addRule(int comparison, int value, int action) {
    addInstruction(comparison, 0, 1, value);
    addInstruction(RETURN, 0, 0, action);
  }

  private void addInstruction(int code, int trueOffset, int falseOffset, int value) {
    program.putShort((short) code).put((byte) trueOffset).put((byte) falseOffset).putInt(value);
  }
}
