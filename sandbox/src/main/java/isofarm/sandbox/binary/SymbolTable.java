package isofarm.sandbox.binary;

import isofarm.sandbox.code.ElfFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** The function symbols of .symtab, or of .dynsym in a stripped file. */
final class SymbolTable {
  private static final int SYMBOL_SIZE = 24;
  private static final int STT_FUNC = 2;

  private final Map<Integer, Integer> nameOffsetsByAddress = new HashMap<>();
  private final ByteBuffer names;

  SymbolTable(ElfFile file) {
    ElfFile.Section table = file.findSection("\\.symtab");
    table = table == null ? file.findSection("\\.dynsym") : table;
    if (table == null) {
      names = ByteBuffer.allocate(0);
      return;
    }
    ElfFile.Section strings = file.sections.get(table.link());
    names = file.copyBytes(strings.offset(), strings.size());
    int end = table.offset() + table.size();
    for (int symbol = table.offset(); symbol < end; symbol += SYMBOL_SIZE) {
      if ((file.bytes.get(symbol + 4) & 0xf) == STT_FUNC) {
        // Of several aliases, the public name has the fewest leading underscores.
        nameOffsetsByAddress.merge(
            file.bytes.getInt(symbol + 8),
            file.bytes.getInt(symbol),
            (first, second) -> names.get(first) == '_' ? second : first);
      }
    }
  }

  /** Returns the mangled name of the function that starts at {@code address}, or "". */
  String findName(int address) {
    Integer offset = nameOffsetsByAddress.get(address);
    return offset == null ? "" : ElfFile.readString(names, offset);
  }

  /** Returns 0 for an absent {@code name}. */
  int findAddress(String name) {
    return nameOffsetsByAddress.keySet().stream()
        .filter(address -> findName(address).equals(name))
        .findFirst()
        .orElse(0);
  }
}
