package isofarm.sandbox.code;

import static isofarm.sandbox.linux.Syscall.MMAP;
import static isofarm.sandbox.linux.Syscall.RECVFROM;
import static isofarm.sandbox.linux.Syscall.SENDTO;
import static isofarm.sandbox.linux.Syscall.WRITE;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.guest.SocketBuffer;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Tracee;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * Sends a library's write, sendto and recvfrom through the {@link SocketBuffer}. The instruction
 * {@code mov eax, NUMBER} before a syscall instruction becomes a jump to a stub. The syscall
 * instruction stays, so a call that the buffer cannot serve blocks, restarts and unwinds as before.
 */
public final class CallRedirection {
  private static final int MOVE_OPCODE = 0xb8;
  private static final int JUMP_OPCODE = 0xe9;

  /** The length of both the move and the jump. */
  private static final int MOVE_LENGTH = 5;

  private static final int STUB_SIZE = 32;
  private static final Set<Integer> BUFFERED_CALLS =
      Set.of(WRITE.number, SENDTO.number, RECVFROM.number);

  private CallRedirection() {}

  /** Whether the bytes at {@code index} are the move and the syscall instruction of such a call. */
  static boolean isCallSite(ByteBuffer code, int index) {
    return code.get(index) == (byte) MOVE_OPCODE
        && code.getShort(index + MOVE_LENGTH) == Tracee.SYSCALL_OPCODE
        && BUFFERED_CALLS.contains(code.getInt(index + 1));
  }

  /** Takes the arguments of {@link InstructionTraps#patchMapping}. */
  public static void patchMapping(
      GuestThread thread, Path file, long address, long length, long offset) {
    List<Long> sites = PatchSites.findSites(file).calls().getAddresses(address, length, offset);
    if (sites.isEmpty()) {
      return;
    }
    long stub =
        thread.executeCall(
            MMAP, 0, (long) sites.size() * STUB_SIZE, 7, 0x22 /* private, anonymous */, -1, 0);
    for (long site : sites) {
      long distance = stub - (site + MOVE_LENGTH);
      if (Math.abs(distance) < Integer.MAX_VALUE / 2) {
        thread.memory.writeBytes(
            stub, createStub(thread.memory.readInt(site + 1), site + MOVE_LENGTH));
        thread.tracee.replaceCodeByte(site, JUMP_OPCODE);
        thread.tracee.replaceOpcode(site + 1, (int) distance & 0xffff);
        thread.tracee.replaceOpcode(site + 3, (int) distance >>> 16);
      }
      stub += STUB_SIZE;
    }
  }

  /** mov eax, callNumber; mov r11, syscallAddress; mov rcx, buffered_call; jmp rcx */
  private static byte[] createStub(int callNumber, long syscallAddress) {
    ByteBuffer code = Libc.createStructure(STUB_SIZE).put((byte) MOVE_OPCODE).putInt(callNumber);
    code.putShort((short) 0xbb49).putLong(syscallAddress);
    code.putShort((short) 0xb948).putLong(SharedPage.BUFFERED_CALL_ADDRESS);
    return Libc.getBytes(code.putShort((short) 0xe1ff));
  }
}
