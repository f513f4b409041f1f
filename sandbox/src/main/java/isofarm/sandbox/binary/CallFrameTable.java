package isofarm.sandbox.binary;

import static isofarm.sandbox.binary.Leb128.readUnsigned;

import isofarm.sandbox.code.ElfFile;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The section .eh_frame, which stripped binaries keep. It assumes the common information entries of
 * GCC and Clang. See section 6.4.2 of DWARF 5 for the instructions.
 */
final class CallFrameTable implements FunctionTable {
  private static final int RBP = 6;
  private static final int RSP = 7;
  private static final int RETURN_ADDRESS = 16;
  private static final int EXPRESSION = -1;
  private static final int DATA_ALIGNMENT = -8;

  private record Row(int register, int offset, int savedRbpOffset) {}

  private final ByteBuffer table;
  private final List<Function> functions;

  CallFrameTable(ElfFile file, ElfFile.Section section) {
    table = file.copyBytes(section.offset(), section.size());
    functions =
        file.listFunctions().stream()
            .map(
                entry ->
                    new Function(
                        (int) entry.address(),
                        (int) entry.address() + entry.length(),
                        this,
                        entry.entryOffset()))
            .toList();
  }

  @Override
  public List<Function> listFunctions() {
    return functions;
  }

  @Override
  public @Nullable UnwindRule findRule(Function function, int address) {
    int entry = function.entryOffset();
    ByteBuffer input = table.slice(entry + 16, table.getInt(entry) - 12).order(table.order());
    skipBlock(input);
    int location = function.start();
    int register = RSP;
    int offset = Long.BYTES;
    int savedRbpOffset = 0;
    ArrayDeque<Row> savedRows = new ArrayDeque<>();
    while (location <= address && input.hasRemaining()) {
      int opcode = input.get() & 0xff;
      int operand = opcode & 0x3f;
      switch (opcode >= 0x40 ? opcode & 0xc0 : opcode) {
        case 0x00 -> {}
        case 0x40 -> location += operand;
        case 0x02 -> location += input.get() & 0xff;
        case 0x03 -> location += input.getShort() & 0xffff;
        case 0x04 -> location += input.getInt();
        case 0x80 -> { // offset
          int slotOffset = readUnsigned(input) * DATA_ALIGNMENT;
          savedRbpOffset = operand == RBP ? slotOffset : savedRbpOffset;
        }
        case 0xc0 -> savedRbpOffset = operand == RBP ? 0 : savedRbpOffset; // restore
        case 0x0a -> savedRows.push(new Row(register, offset, savedRbpOffset));
        case 0x0b -> {
          Row row = savedRows.pop();
          register = row.register();
          offset = row.offset();
          savedRbpOffset = row.savedRbpOffset();
        }
        case 0x0c -> {
          register = readUnsigned(input);
          offset = readUnsigned(input);
        }
        case 0x0d -> register = readUnsigned(input);
        case 0x0e -> offset = readUnsigned(input);
        case 0x0f -> {
          register = EXPRESSION;
          skipBlock(input);
        }
        case 0x06, 0x07, 0x08 -> { // restore_extended, undefined, same_value
          if (readUnsigned(input) == RETURN_ADDRESS) {
            return null;
          }
        }
        case 0x2e -> readUnsigned(input); // GNU_args_size
        default -> {
          return null;
        }
      }
    }
    return register == RSP || register == RBP
        ? new UnwindRule(register == RBP, offset, savedRbpOffset)
        : null;
  }

  private static void skipBlock(ByteBuffer input) {
    int length = readUnsigned(input);
    input.position(input.position() + length);
  }
}
