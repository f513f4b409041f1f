package isofarm.sandbox.preempt;

import static isofarm.sandbox.linux.Registers.RIP;

import isofarm.sandbox.binary.Site;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Registers;
import java.nio.ByteBuffer;

/**
 * Passes a breakpoint without a second stop: the thread executes a copy of the instruction in the
 * shared page, followed by a jump back. One copy serves all threads, because no other thread runs
 * before that jump.
 */
final class DisplacedInstruction {
  private static final int RSI = 6;
  private static final int RDI = 7;
  private static final int NO_REGISTER = -1;

  private final SharedPage page;
  private final ByteBuffer code = Libc.createStructure(SharedPage.DISPLACED_CODE_SIZE);
  private long siteAddress;
  private long nextAddress;

  /** Stands for rip in the copy's operand, and gets {@link #savedValue} back afterwards. */
  private int baseRegister;

  private long savedValue;

  DisplacedInstruction(SharedPage page) {
    this.page = page;
  }

  /** Makes {@code thread} continue with the copy of {@code site}. */
  void startInstruction(GuestThread thread, Site site, long guestAddress) {
    Registers registers = thread.tracee.registers;
    siteAddress = guestAddress;
    nextAddress = guestAddress + site.bytes.length;
    baseRegister = NO_REGISTER;
    code.clear().put(site.bytes);
    if (site.isRipRelative()) {
      replaceBase(site);
      savedValue = registers.getValue(Registers.getOffset(baseRegister));
      registers.setValue(Registers.getOffset(baseRegister), nextAddress);
      code.put((byte) 0x48).put((byte) (0xb8 + baseRegister)).putLong(savedValue); // movabs
    }
    code.putShort((short) 0x25ff).putInt(0).putLong(nextAddress); // jmp [rip]
    page.putDisplacedCode(Libc.getBytes(code));
    registers.setValue(RIP, SharedPage.DISPLACED_CODE_ADDRESS);
    thread.tracee.storeRegisters();
  }

  private void replaceBase(Site site) {
    int modRm = site.instruction.modRm();
    int index = site.instruction.modRmIndex();
    baseRegister = (modRm >> 3 & 7) == RSI ? RDI : RSI;
    code.put(index, (byte) (0x80 | (modRm & 0x38) | baseRegister));
    if (site.instruction.rex() != 0) {
      int opcodeLength = site.instruction.opcodeMap() + 1;
      code.put(index - opcodeLength - 1, (byte) (site.instruction.rex() & ~1));
    }
  }

  /**
   * If the loaded registers show {@code thread} in the copy, as after a fault or a single step,
   * moves it to the original code.
   */
  void leaveCopy(GuestThread thread) {
    Registers registers = thread.tracee.registers;
    long offset = registers.getValue(RIP) - SharedPage.DISPLACED_CODE_ADDRESS;
    if (offset >= 0 && offset < SharedPage.DISPLACED_CODE_SIZE) {
      if (baseRegister != NO_REGISTER) {
        registers.setValue(Registers.getOffset(baseRegister), savedValue);
      }
      registers.setValue(RIP, offset == 0 ? siteAddress : nextAddress);
      thread.tracee.storeRegisters();
    }
  }
}
