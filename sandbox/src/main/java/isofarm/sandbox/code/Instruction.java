package isofarm.sandbox.code;

import java.nio.ByteBuffer;

/**
 * The length and the opcode of one x86-64 instruction.
 *
 * @param opcodeMap 0 for one-byte opcodes, and 1 to 3 for those after 0F, 0F 38 and 0F 3A
 * @param rex the REX prefix, or 0
 * @param mandatoryPrefix 0x66, 0xf2, 0xf3, {@link #VEX_PREFIX} or 0
 * @param modRmIndex the index of the ModRM byte in the instruction, if it has one
 * @param isLocked whether it has a LOCK prefix
 * @param hasAddressPrefix whether FS, GS or the address-size prefix changes its operand's address
 */
public record Instruction(
    int length,
    int opcodeMap,
    int opcode,
    int modRm,
    int rex,
    int mandatoryPrefix,
    int modRmIndex,
    boolean isLocked,
    boolean hasAddressPrefix) {
  public static final int MAX_LENGTH = 15;
  public static final int VEX_PREFIX = 0xc4;

  enum Kind {
    READ_TIME_STAMP,
    READ_TIME_STAMP_AND_CORE,
    READ_CORE,
    READ_RANDOM,
    IDENTIFY_PROCESSOR,
    OTHER
  }

  Kind getKind() {
    if (opcodeMap != 1 || mandatoryPrefix == VEX_PREFIX) {
      return Kind.OTHER;
    } else if (opcode == 0xc7 && modRm >= 0xf0) {
      return mandatoryPrefix != 0xf3
          ? Kind.READ_RANDOM
          : modRm >= 0xf8 ? Kind.READ_CORE : Kind.OTHER;
    }
    return switch (opcode) {
      case 0x31 -> Kind.READ_TIME_STAMP;
      case 0x01 -> modRm == 0xf9 ? Kind.READ_TIME_STAMP_AND_CORE : Kind.OTHER;
      case 0xa2 -> Kind.IDENTIFY_PROCESSOR;
      default -> Kind.OTHER;
    };
  }

  /** Whether the bytes at {@code index} could be the opcode of any kind but {@code OTHER}. */
  static boolean isCandidate(ByteBuffer code, int index) {
    if (code.get(index) != 0x0f) {
      return false;
    }
    int opcode = code.get(index + 1) & 0xff;
    int modRm = code.get(index + 2) & 0xff;
    return opcode == 0x31
        || opcode == 0xa2
        || (opcode == 0x01 && modRm == 0xf9)
        || (opcode == 0xc7 && modRm >= 0xf0);
  }

  /** Returns the number of the register in the r/m field. */
  int getRegisterNumber() {
    return (modRm & 7) | (rex & 1) << 3;
  }

  public int getOperandSize() {
    return getOperandSize(rex, mandatoryPrefix == 0x66);
  }

  private static int getOperandSize(int rex, boolean hasOperandSizePrefix) {
    return (rex & 8) != 0 ? 8 : hasOperandSizePrefix ? 2 : 4;
  }

  public static Instruction decodeInstruction(ByteBuffer code, int start) {
    int position = start;
    boolean hasOperandSizePrefix = false;
    boolean isLocked = false;
    boolean hasAddressPrefix = false;
    int mandatoryPrefix = 0;
    int rex = 0;
    int opcode = code.get(position++) & 0xff;
    while (position - start < MAX_LENGTH
        && ((opcode & 0xf0) == 0x40
            || isAnyOf(opcode, 0xf0, 0xf2, 0xf3, 0x2e, 0x36, 0x3e, 0x26, 0x64, 0x65, 0x66, 0x67))) {
      rex = (opcode & 0xf0) == 0x40 ? opcode : 0;
      hasOperandSizePrefix |= opcode == 0x66;
      isLocked |= opcode == 0xf0;
      hasAddressPrefix |= isAnyOf(opcode, 0x64, 0x65, 0x67);
      mandatoryPrefix = isAnyOf(opcode, 0x66, 0xf2, 0xf3) ? opcode : mandatoryPrefix;
      opcode = code.get(position++) & 0xff;
    }

    int opcodeMap = 0;
    if (opcode == 0x0f) {
      int escape = code.get(position) & 0xff;
      opcodeMap = escape == 0x38 ? 2 : escape == 0x3a ? 3 : 1;
      position += opcodeMap == 1 ? 0 : 1;
    } else if (isAnyOf(opcode, 0xc5, 0xc4, 0x62)) {
      mandatoryPrefix = VEX_PREFIX;
      opcodeMap = opcode == 0xc5 ? 1 : code.get(position) & 7;
      position += opcode == 0xc5 ? 1 : opcode == 0xc4 ? 2 : 3;
    }
    if (opcodeMap != 0) {
      opcode = code.get(position++) & 0xff;
    }

    int modRmIndex = position - start;
    int modRm = hasModRm(opcodeMap, opcode) ? code.get(position++) & 0xff : 0xc0;
    int mode = modRm >> 6;
    if (mode != 3) {
      int base = (modRm & 7) == 4 ? code.get(position++) & 7 : modRm & 7;
      position += mode == 1 ? 1 : mode == 2 || base == 5 ? 4 : 0;
    }
    position +=
        countImmediateBytes(
            opcodeMap, opcode, modRm >> 3 & 7, getOperandSize(rex, hasOperandSizePrefix));
    return new Instruction(
        position - start,
        opcodeMap,
        opcode,
        modRm,
        rex,
        mandatoryPrefix,
        modRmIndex,
        isLocked,
        hasAddressPrefix);
  }

  private static boolean hasModRm(int opcodeMap, int opcode) {
    return switch (opcodeMap) {
      case 0 ->
          (opcode < 0x40 && (opcode & 7) < 4)
              || isInRange(opcode, 0x80, 0x8f)
              || isInRange(opcode, 0xd0, 0xd3)
              || isInRange(opcode, 0xd8, 0xdf)
              || isAnyOf(opcode, 0x63, 0x69, 0x6b, 0xc0, 0xc1, 0xc6, 0xc7, 0xf6, 0xf7, 0xfe, 0xff);
      case 1 ->
          !(isInRange(opcode, 0x05, 0x0b)
              || isInRange(opcode, 0x30, 0x37)
              || isInRange(opcode, 0x80, 0x8f)
              || isInRange(opcode, 0xc8, 0xcf)
              || isAnyOf(opcode, 0x77, 0xa0, 0xa1, 0xa2, 0xa8, 0xa9, 0xaa));
      default -> true;
    };
  }

  private static int countImmediateBytes(
      int opcodeMap, int opcode, int extension, int operandBytes) {
    int wordBytes = Math.min(operandBytes, 4);
    if (opcodeMap == 1) {
      boolean hasByte =
          isInRange(opcode, 0x70, 0x73)
              || isAnyOf(opcode, 0xa4, 0xac, 0xba, 0xc2, 0xc4, 0xc5, 0xc6);
      return isInRange(opcode, 0x80, 0x8f) ? 4 : hasByte ? 1 : 0;
    }
    if (opcodeMap != 0) {
      return opcodeMap == 3 ? 1 : 0;
    }
    if (opcode < 0x40) {
      return (opcode & 7) == 4 ? 1 : (opcode & 7) == 5 ? wordBytes : 0;
    }
    if (isInRange(opcode, 0x70, 0x7f)
        || isInRange(opcode, 0xb0, 0xb7)
        || isInRange(opcode, 0xe0, 0xe7)) {
      return 1;
    }
    if (isInRange(opcode, 0xb8, 0xbf)) {
      return operandBytes;
    }
    return switch (opcode) {
      case 0x6a, 0x6b, 0x80, 0x83, 0xa8, 0xc0, 0xc1, 0xc6, 0xcd, 0xeb -> 1;
      case 0xc2, 0xca -> 2;
      case 0xc8 -> 3;
      case 0xe8, 0xe9 -> 4;
      case 0xa0, 0xa1, 0xa2, 0xa3 -> 8;
      case 0x68, 0x69, 0x81, 0xa9, 0xc7 -> wordBytes;
      case 0xf6 -> extension < 2 ? 1 : 0;
      case 0xf7 -> extension < 2 ? wordBytes : 0;
      default -> 0;
    };
  }

  private static boolean isInRange(int value, int minimum, int maximum) {
    return value >= minimum && value <= maximum;
  }

  private static boolean isAnyOf(int value, int... candidates) {
    for (int candidate : candidates) {
      if (value == candidate) {
        return true;
      }
    }
    return false;
  }
}
