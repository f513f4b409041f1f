package isofarm.sandbox.binary;

import isofarm.sandbox.binary.FunctionTable.Function;
import isofarm.sandbox.code.Instruction;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Lists the sites of one type in a binary. A function has sites only if decoding it from its start
 * reaches its end, so that no breakpoint replaces data.
 */
final class SiteFinder {
  private static final int GOROUTINE_REGISTER = 14;
  private static final int JUMP_OPCODE = 0xe9;
  private static final int SHORT_JUMP_OPCODE = 0xeb;

  private final Binary binary;
  private final ByteBuffer code;
  private final Site.Type type;

  /** The targets of tail calls from synchronization functions, which have no dynamic symbol. */
  private final Set<Integer> tailCallTargets = new HashSet<>();

  SiteFinder(Binary binary, Site.Type type) {
    this.binary = binary;
    this.type = type;
    code = binary.code;
  }

  /** Returns the addresses in ascending order. */
  int[] findSites() {
    if (binary.role == CodeRole.LIBRARY) {
      binary.functions.stream().filter(this::isSynchronization).forEach(this::addTailCalls);
    }
    return binary.functions.stream().flatMapToInt(this::scanFunction).toArray();
  }

  private boolean isSynchronization(Function function) {
    return CodeRole.SYNCHRONIZATION_FUNCTIONS.matcher(binary.getName(function)).matches();
  }

  private void addTailCalls(Function function) {
    for (int address = function.start(); address < function.end(); ) {
      int index = address - binary.codeAddress;
      address += Instruction.decodeInstruction(code, index).length();
      if (code.get(index) == (byte) JUMP_OPCODE) {
        tailCallTargets.add(address + code.getInt(index + 1));
      }
    }
  }

  private IntStream scanFunction(Function function) {
    if (type == Site.Type.ENTRY) {
      return CodeRole.ENTRY_FUNCTIONS.matcher(binary.getName(function)).matches()
              && !startsWithJump(function)
          ? IntStream.of(function.start())
          : IntStream.empty();
    } else if (type == Site.Type.ACCESS
        ? binary.getRole(function) != CodeRole.APPLICATION
        : !hasCandidateByte(function) || !hasAtomicSites(function)) {
      return IntStream.empty();
    }
    IntStream.Builder addresses = IntStream.builder();
    int address = function.start();
    while (address < function.end()) {
      Instruction instruction = Instruction.decodeInstruction(code, address - binary.codeAddress);
      if (Site.classifyInstruction(instruction) == type
          && (type != Site.Type.ACCESS || !isThreadLocal(function, address, instruction))) {
        addresses.add(address);
      }
      address += instruction.length();
    }
    return address == function.end() ? addresses.build() : IntStream.empty();
  }

  /** Without the race detector, Go's atomic functions only jump. A site must not. */
  private boolean startsWithJump(Function function) {
    int opcode = binary.getCodeByte(function.start()) & 0xff;
    return opcode == JUMP_OPCODE || opcode == SHORT_JUMP_OPCODE;
  }

  private boolean hasCandidateByte(Function function) {
    int end = function.end() - binary.codeAddress;
    for (int index = function.start() - binary.codeAddress; index < end; index++) {
      int value = code.get(index) & 0xff;
      if (type == Site.Type.PAUSE
          ? value == 0xf3 && code.get(index + 1) == (byte) 0x90
          : value == 0xf0 || (value & 0xfe) == 0x86) {
        return true;
      }
    }
    return false;
  }

  private boolean hasAtomicSites(Function function) {
    return switch (binary.getRole(function)) {
      case APPLICATION -> true;
      case LIBRARY -> isSynchronization(function) || tailCallTargets.contains(function.start());
      case RUNTIME -> false;
    };
  }

  private boolean isThreadLocal(Function function, int address, Instruction instruction) {
    int sibIndex = address - binary.codeAddress + instruction.modRmIndex() + 1;
    int base = Site.getBaseRegister(instruction, code.get(sibIndex));
    if (function.table() instanceof GoTable) {
      return base == Site.RSP || base == Site.RBP || base == GOROUTINE_REGISTER;
    } else if (base == Site.RBP) {
      UnwindRule rule = Binary.findRule(function, address);
      return rule != null && rule.isRelativeToRbp();
    }
    return base == Site.RSP;
  }
}
