package isofarm.sandbox.binary;

import isofarm.sandbox.code.Instruction;
import isofarm.sandbox.linux.Registers;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An instruction that can get a breakpoint. It never jumps, so it can run at another address. */
public final class Site {
  public enum Type {
    ATOMIC,

    /** The first instruction of a function that synchronizes threads. */
    ENTRY,

    /** A plain load or store that is not addressed through the stack or a thread's own data. */
    ACCESS,

    /** The hint in a spin loop. */
    PAUSE
  }

  static final int RSP = 4;
  static final int RBP = 5;
  static final int NO_REGISTER = -1;

  private static final Pattern LOCK_FUNCTIONS =
      Pattern.compile("_*pthread_rwlock_\\w*(rd|wr)lock.*");

  public final Binary binary;
  public final int address;
  public final Type type;

  /** The position among the binary's sites of this type. */
  public final int index;

  /** Whether this is in a function that takes a lock whose free state is not 0. */
  public final boolean acquiresLock;

  public final Instruction instruction;
  public final byte[] bytes;

  Site(Binary binary, Type type, int index, int address, String functionName) {
    this.index = index;
    acquiresLock = LOCK_FUNCTIONS.matcher(functionName).matches();
    this.binary = binary;
    this.address = address;
    this.type = type;
    instruction = Instruction.decodeInstruction(binary.code, address - binary.codeAddress);
    bytes = new byte[instruction.length()];
    binary.code.get(address - binary.codeAddress, bytes);
  }

  /** Returns null for an instruction that is no site by itself. */
  static @Nullable Type classifyInstruction(Instruction instruction) {
    int opcode = instruction.opcode();
    if (instruction.opcodeMap() == 0 && opcode == 0x90 && instruction.mandatoryPrefix() == 0xf3) {
      return Type.PAUSE;
    } else if (instruction.modRm() >= 0xc0
        || instruction.hasAddressPrefix()
        || instruction.mandatoryPrefix() == Instruction.VEX_PREFIX) {
      return null;
    } else if (instruction.isLocked() || isExchange(instruction)) {
      return Type.ATOMIC;
    }
    int extension = instruction.modRm() >> 3 & 7;
    boolean isAccess =
        switch (instruction.opcodeMap()) {
          // Not lea, pop, the x87 instructions, or an indirect call, jump or push
          case 0 ->
              opcode <= 0x8b
                  || (opcode >= 0xc0 && opcode < 0xd8)
                  || (opcode >= 0xf6 && (opcode != 0xff || extension < 2));
          // Not a system instruction, a prefetch, a nop, or a saving of the processor's state
          case 1 ->
              opcode >= 0x10
                  && (opcode < 0x18 || opcode >= 0x28)
                  && opcode != 0xae
                  && opcode != 0xc7;
          default -> false;
        };
    return isAccess ? Type.ACCESS : null;
  }

  private static boolean isExchange(Instruction instruction) {
    return instruction.opcodeMap() == 0 && (instruction.opcode() & 0xfe) == 0x86;
  }

  /** Returns the number of the base register of the memory operand, or {@link #NO_REGISTER}. */
  static int getBaseRegister(Instruction instruction, int sibByte) {
    int base = (instruction.modRm() & 7) == RSP ? sibByte & 7 : instruction.modRm() & 7;
    return base == RBP && instruction.modRm() < 0x40
        ? NO_REGISTER
        : base | (instruction.rex() & 1) << 3;
  }

  public boolean isRipRelative() {
    return (instruction.modRm() & 0xc7) == RBP;
  }

  /** Whether this is an xchg or a cmpxchg of at most four bytes, with which locks are taken. */
  public boolean canAcquireLock() {
    return instruction.getOperandSize() <= Integer.BYTES
        && (isExchange(instruction)
            || (instruction.opcodeMap() == 1 && (instruction.opcode() & 0xfe) == 0xb0));
  }

  /** Requires {@link #canAcquireLock}. */
  public int getLockSize() {
    return (instruction.opcode() & 1) == 0 ? 1 : instruction.getOperandSize();
  }

  /** Whether the instruction stores to its memory operand. */
  public boolean isWrite() {
    int opcode = instruction.opcode();
    int extension = instruction.modRm() >> 3 & 7;
    if (type == Type.ATOMIC) {
      return true;
    } else if (instruction.opcodeMap() == 1) {
      return switch (opcode) {
        case 0x11, 0x13, 0x17, 0x29, 0x2b, 0x7f, 0xd6, 0xe7, 0xc3 -> true;
        case 0x7e -> instruction.mandatoryPrefix() != 0xf3;
        default -> (opcode & 0xf0) == 0x90;
      };
    }
    return switch (opcode) {
      case 0x80, 0x81, 0x83 -> extension != 7;
      case 0xf6, 0xf7 -> extension == 2 || extension == 3;
      default ->
          opcode < 0x38 ? (opcode & 2) == 0 : opcode == 0x88 || opcode == 0x89 || opcode >= 0xc0;
    };
  }

  /** Returns the address of the memory operand, if the instruction is at {@code guestAddress}. */
  public long computeOperandAddress(Registers registers, long guestAddress) {
    int position = instruction.modRmIndex() + 1;
    long result = isRipRelative() ? guestAddress + bytes.length : 0;
    int sibByte = 0;
    if ((instruction.modRm() & 7) == RSP) {
      sibByte = bytes[position++] & 0xff;
      int indexRegister = (sibByte >> 3 & 7) | (instruction.rex() & 2) << 2;
      if (indexRegister != RSP) {
        result += registers.getValue(Registers.getOffset(indexRegister)) << (sibByte >> 6);
      }
    }
    int base = getBaseRegister(instruction, sibByte);
    result += base == NO_REGISTER ? 0 : registers.getValue(Registers.getOffset(base));
    int mode = instruction.modRm() >> 6;
    if (mode == 1) {
      result += bytes[position];
    } else if (mode == 2 || base == NO_REGISTER) {
      result += Integer.reverseBytes(ByteBuffer.wrap(bytes).getInt(position));
    }
    return result;
  }
}
