package isofarm.sandbox.code;

import static isofarm.sandbox.linux.Syscall.FUTEX;
import static isofarm.sandbox.linux.Syscall.MMAP;
import static isofarm.sandbox.linux.Syscall.READ;
import static isofarm.sandbox.linux.Syscall.RECVFROM;
import static isofarm.sandbox.linux.Syscall.SENDTO;
import static isofarm.sandbox.linux.Syscall.WRITE;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.Errno;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Tracee;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Replaces frequent stops by jumps to stubs. A stub repeats the instructions that its jump has
 * overwritten. Before a syscall instruction, it then tries the fast paths of src/main/asm/guest.s.
 * That instruction stays, so a call that they cannot serve blocks, restarts and unwinds as before.
 * For rdtsc, it reads the virtual time.
 */
final class Redirection {
  private static final int MOVE_OPCODE = 0xb8;
  private static final int JUMP_OPCODE = 0xe9;
  private static final int JUMP_LENGTH = 5;
  private static final int STUB_SIZE = 64;

  /**
   * The stubs of a program lie this far below its code, since libraries are out of a jump's reach.
   */
  private static final long PROGRAM_STUB_DISTANCE = 2 << 20;

  private static final Set<Integer> FAST_CALLS =
      Set.of(READ.number, WRITE.number, SENDTO.number, RECVFROM.number, FUTEX.number);

  /**
   * What else precedes a syscall instruction: in the read of glibc, and in the generic call of Go
   * before and since 1.19.
   */
  private static final List<ByteBuffer> CALL_PREFIXES =
      Stream.of("8b7c240831c0", "488b442408", "4889ce4889df")
          .map(text -> ByteBuffer.wrap(HexFormat.of().parseHex(text)))
          .toList();

  /** shl rdx, 32. It follows most rdtsc instructions, and shows that the flags are unused. */
  private static final int SHIFT_INSTRUCTION = 0x20e2c148;

  private Redirection() {}

  /**
   * Returns how many bytes at {@code index} a jump can replace, or 0. None but the first may be a
   * jump's target.
   */
  static int measureSite(ByteBuffer code, int index) {
    int first = code.get(index) & 0xff;
    if (first == MOVE_OPCODE) {
      return code.getShort(index + JUMP_LENGTH) == Tracee.SYSCALL_OPCODE
              && FAST_CALLS.contains(code.getInt(index + 1))
          ? JUMP_LENGTH
          : 0;
    } else if (first == 0x0f && code.get(index + 1) == 0x31) {
      // The other form first copies rax to another register.
      boolean copiesResult = (code.getInt(index + 2) & 0xf8fffe) == 0xc08948;
      return code.getInt(index + 2) == SHIFT_INSTRUCTION
          ? 6
          : copiesResult && code.getInt(index + 5) == SHIFT_INSTRUCTION ? 5 : 0;
    } else if ((first == 0x8b || first == 0x48)
        && (code.getShort(index + 5) == Tracee.SYSCALL_OPCODE
            || code.getShort(index + 6) == Tracee.SYSCALL_OPCODE)) {
      for (ByteBuffer prefix : CALL_PREFIXES) {
        if (code.slice(index, prefix.limit()).equals(prefix)
            && code.getShort(index + prefix.limit()) == Tracee.SYSCALL_OPCODE) {
          return prefix.limit();
        }
      }
    }
    return 0;
  }

  /** Follows the traps of the same file, which starts at {@code fileAddress}. */
  static void patchSites(GuestThread thread, List<Long> sites, long fileAddress) {
    if (sites.isEmpty()) {
      return;
    }
    long hint =
        fileAddress < SharedPage.TIME_ADDRESS
            ? Math.max(0, fileAddress - PROGRAM_STUB_DISTANCE)
            : 0;
    long stub =
        thread.executeCall(
            MMAP, hint, (long) sites.size() * STUB_SIZE, 7, 0x22 /* private, anonymous */, -1, 0);
    for (long site : sites) {
      if (!Errno.isError(stub) && Math.abs(stub - site) < Integer.MAX_VALUE / 2) {
        patchSite(thread, site, stub);
        stub += STUB_SIZE;
      }
    }
  }

  private static void patchSite(GuestThread thread, long site, long stub) {
    ByteBuffer original = thread.memory.readAvailableBytes(site, 2 * Long.BYTES);
    Integer trappedByte = thread.process.patchedInstructions.remove(site);
    if (trappedByte != null) {
      original.put(0, trappedByte.byteValue());
    }
    int length = measureSite(original, 0);
    ByteBuffer code = Libc.createStructure(STUB_SIZE);
    if (trappedByte == null) {
      // mov r11, the syscall instruction; mov rcx, buffered_call; jmp rcx
      code.put(original.slice(0, length)).putShort((short) 0xbb49).putLong(site + length);
      code.putShort((short) 0xb948)
          .putLong(SharedPage.BUFFERED_CALL_ADDRESS)
          .putShort((short) 0xe1ff);
    } else {
      // mov rax, now; dec qword ptr [rax+16]; js trap; add qword ptr [rax], 50; mov rax, [rax];
      // mov rdx, rax; shr rdx, 32; mov eax, eax; jmp past the trap
      code.putShort((short) 0xb848).putLong(SharedPage.TIME_ADDRESS);
      code.put(HexFormat.of().parseHex("48ff4810781248830032488b004889c248c1ea2089c0eb02"));
      // Once the budget of reads has ended, the trap lets a spin loop yield.
      thread.process.patchedInstructions.put(stub + code.position(), trappedByte);
      code.put((byte) Tracee.INT3_OPCODE)
          .put(original.slice(1, length - 1))
          .put((byte) JUMP_OPCODE);
      code.putInt((int) (site + length - (stub + code.position() + Integer.BYTES)));
    }
    thread.memory.writeBytes(stub, Libc.getBytes(code));
    int distance = (int) (stub - (site + JUMP_LENGTH));
    thread.tracee.replaceCodeByte(site, JUMP_OPCODE);
    thread.tracee.replaceOpcode(site + 1, distance & 0xffff);
    thread.tracee.replaceOpcode(site + 3, distance >>> 16);
  }
}
