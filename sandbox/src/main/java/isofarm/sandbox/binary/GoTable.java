package isofarm.sandbox.binary;

import isofarm.sandbox.code.ElfFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The table pclntab of Go 1.18 and later, which stripped programs keep. See runtime/symtab.go. */
final class GoTable implements FunctionTable {
  private static final int GO_1_18_MAGIC = 0xfffffff0;
  private static final int GO_1_20_MAGIC = 0xfffffff1;

  /** The bytes after the magic: two zeros, the least size of an instruction, and a pointer's. */
  private static final int X86_64_SIZES = 0x0801_0000;

  /** The field text of moduledata. From Go 1.26, the table's header has no copy of it. */
  private static final int MODULE_TEXT_START = 176;

  // The fields of the header
  private static final int FUNCTION_COUNT = 8;
  private static final int NAMES = 32;
  private static final int COMPILATION_UNITS = 40;
  private static final int FILES = 48;
  private static final int VALUES = 56;
  private static final int FUNCTIONS = 64;

  // The fields of a function
  private static final int NAME = 4;
  private static final int FRAME_SIZES = 16;
  private static final int FILE_INDEXES = 20;
  private static final int LINES = 24;
  private static final int COMPILATION_UNIT = 32;

  private final ByteBuffer table;
  private final int textStart;

  private GoTable(ByteBuffer table, int textStart) {
    this.table = table;
    this.textStart = textStart;
  }

  /** Returns null if {@code file} has no such table, or if its base address is unknown. */
  static @Nullable GoTable readTable(ElfFile file, ElfFile.Section text, SymbolTable symbols) {
    ElfFile.Section section = findTable(file);
    if (section == null) {
      return null;
    }
    ByteBuffer table = file.copyBytes(section.offset(), section.size());
    long start = findTextStart(file, section.address(), section.address() + table.getInt(NAMES));
    if (start == 0) {
      // In a position-independent program, lld leaves the addresses to the loader.
      start = symbols.findAddress("runtime.text");
    }
    return text.containsCode(start, 0) ? new GoTable(table, (int) start) : null;
  }

  /** Reads the runtime's moduledata, which starts with the two addresses. Returns 0 for none. */
  private static long findTextStart(ElfFile file, long tableAddress, long namesAddress) {
    for (ElfFile.Section section : file.sections) {
      if (section.name().matches("\\.go\\.module|\\.noptrdata")) {
        int end = section.offset() + section.size() - MODULE_TEXT_START;
        for (int offset = section.offset(); offset < end; offset += Long.BYTES) {
          if (file.bytes.getLong(offset) == tableAddress
              && file.bytes.getLong(offset + Long.BYTES) == namesAddress) {
            return file.bytes.getLong(offset + MODULE_TEXT_START);
          }
        }
      }
    }
    return 0;
  }

  /** In a position-independent program, an external linker merges the table into other data. */
  private static ElfFile.@Nullable Section findTable(ElfFile file) {
    ElfFile.Section section = file.findSection(".*\\.gopclntab");
    if (section == null && file.findSection("\\.go\\.buildinfo") != null) {
      section = file.findSection("\\.data\\.rel\\.ro");
    }
    if (section == null) {
      return null;
    }
    int end = section.offset() + section.size();
    for (int offset = section.offset(); offset + Long.BYTES <= end; offset += Long.BYTES) {
      int magic = file.bytes.getInt(offset);
      if ((magic == GO_1_18_MAGIC || magic == GO_1_20_MAGIC)
          && file.bytes.getInt(offset + Integer.BYTES) == X86_64_SIZES) {
        long address = section.address() + offset - section.offset();
        return new ElfFile.Section(section.name(), 0, address, offset, end - offset, 0);
      }
    }
    return null;
  }

  @Override
  public List<Function> listFunctions() {
    int base = table.getInt(FUNCTIONS);
    return IntStream.range(0, table.getInt(FUNCTION_COUNT))
        .map(index -> base + 8 * index)
        .mapToObj(
            row ->
                new Function(
                    textStart + table.getInt(row),
                    textStart + table.getInt(row + 8),
                    this,
                    base + table.getInt(row + 4)))
        .toList();
  }

  @Override
  public @Nullable UnwindRule findRule(Function function, int address) {
    int frameSize = findValue(function, FRAME_SIZES, address);
    return frameSize < 0 || getName(function).equals("runtime.goexit")
        ? null
        : new UnwindRule(false, frameSize + Long.BYTES, 0);
  }

  String getName(Function function) {
    return ElfFile.readString(table, table.getInt(NAMES) + getField(function, NAME));
  }

  /** In inlined code, this and {@link #findLine} describe the innermost function. */
  String findFile(Function function, int address) {
    int index = findValue(function, FILE_INDEXES, address);
    int slot = table.getInt(COMPILATION_UNITS) + 4 * (getField(function, COMPILATION_UNIT) + index);
    return index < 0 || table.getInt(slot) < 0
        ? ""
        : ElfFile.readString(table, table.getInt(FILES) + table.getInt(slot));
  }

  int findLine(Function function, int address) {
    return Math.max(0, findValue(function, LINES, address));
  }

  private int getField(Function function, int field) {
    return table.getInt(function.entryOffset() + field);
  }

  /** Decodes pairs of a zigzag value delta and an address delta. Returns -1 for no value. */
  private int findValue(Function function, int field, int address) {
    int offset = getField(function, field);
    if (offset == 0) {
      return -1;
    }
    ByteBuffer input = table.duplicate().position(table.getInt(VALUES) + offset);
    int value = -1;
    for (int end = function.start(); ; ) {
      int delta = Leb128.readUnsigned(input);
      if (delta == 0 && end != function.start()) {
        return -1;
      }
      value += -(delta & 1) ^ (delta >>> 1);
      end += Leb128.readUnsigned(input);
      if (address < end) {
        return value;
      }
    }
  }
}
