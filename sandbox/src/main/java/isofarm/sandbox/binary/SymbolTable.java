package isofarm.sandbox.binary;

import isofarm.sandbox.code.ElfFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** The function symbols of .symtab, or of .dynsym in a stripped file. */
public final class SymbolTable {
  private static final int SYMBOL_SIZE = 24;
  private static final int STT_FUNC = 2;
  private static final Pattern INTERCEPTOR = Pattern.compile("_+interceptor_");

  private final Map<Integer, Integer> nameOffsetsByAddress = new HashMap<>();
  private final Set<Integer> interceptorAddresses = new HashSet<>();
  private final Map<String, Boolean> existenceByName = new ConcurrentHashMap<>();
  private final ByteBuffer names;

  public SymbolTable(ElfFile file) {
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
        int nameOffset = file.bytes.getInt(symbol);
        // This avoids decoding the long names of C++, which start with _Z.
        if (names.get(nameOffset) == '_'
            && names.get(nameOffset + 1) == '_'
            && INTERCEPTOR.matcher(ElfFile.readString(names, nameOffset)).lookingAt()) {
          interceptorAddresses.add(file.bytes.getInt(symbol + 8));
        }
        // Of several aliases, the public name has the fewest leading underscores.
        nameOffsetsByAddress.merge(
            file.bytes.getInt(symbol + 8),
            nameOffset,
            (first, second) -> names.get(first) == '_' ? second : first);
      }
    }
  }

  /** Returns the mangled name of the function that starts at {@code address}, or "". */
  String findName(int address) {
    Integer offset = nameOffsetsByAddress.get(address);
    return offset == null ? "" : ElfFile.readString(names, offset);
  }

  /** Whether a sanitizer's wrapper of a C library function starts at {@code address}. */
  boolean isInterceptor(int address) {
    return interceptorAddresses.contains(address);
  }

  boolean hasFunction(String name) {
    return existenceByName.computeIfAbsent(name, unused -> findAddress(name) != 0);
  }

  /** Returns 0 for an absent {@code name}. */
  public int findAddress(String name) {
    return nameOffsetsByAddress.keySet().stream()
        .filter(address -> findName(address).equals(name))
        .findFirst()
        .orElse(0);
  }
}
