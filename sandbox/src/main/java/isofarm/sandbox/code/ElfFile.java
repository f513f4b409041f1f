package isofarm.sandbox.code;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sections of a program or library. A malformed file causes an IndexOutOfBoundsException. */
public final class ElfFile {
  /** {@code link} is the index of a related section, such as the names of a symbol table. */
  public record Section(String name, long flags, long address, int offset, int size, int link) {
    public boolean isCode() {
      return (flags & SHF_EXECINSTR) != 0;
    }

    public boolean containsCode(long start, long length) {
      return isCode() && length >= 0 && start >= address && start + length <= address + size;
    }
  }

  /** A function of .eh_frame. {@code entryOffset} is the offset of its entry in that section. */
  public record Function(Section section, long address, int length, int entryOffset) {
    public int getFileOffset() {
      return section.offset() + (int) (address - section.address());
    }
  }

  private static final int MAGIC = 0x464c457f;
  private static final long SHF_EXECINSTR = 4;
  private static final int SECTION_HEADER_SIZE = 64;

  public final ByteBuffer bytes;

  /** Empty for a file of another format. */
  public final List<Section> sections = new ArrayList<>();

  public ElfFile(ByteBuffer bytes) {
    this.bytes = bytes;
    if (bytes.getInt(0) != MAGIC) {
      return;
    }
    int tableOffset = (int) bytes.getLong(0x28);
    int namesOffset =
        (int) bytes.getLong(tableOffset + SECTION_HEADER_SIZE * bytes.getShort(0x3e) + 24);
    for (int index = 0; index < bytes.getShort(0x3c); index++) {
      int header = tableOffset + SECTION_HEADER_SIZE * index;
      sections.add(
          new Section(
              readString(bytes, namesOffset + bytes.getInt(header)),
              bytes.getLong(header + 8),
              bytes.getLong(header + 16),
              (int) bytes.getLong(header + 24),
              (int) bytes.getLong(header + 32),
              bytes.getInt(header + 40)));
    }
  }

  /** Returns the C string at {@code offset}. */
  public static String readString(ByteBuffer buffer, int offset) {
    int length = 0;
    while (buffer.get(offset + length) != 0) {
      length++;
    }
    byte[] text = new byte[length];
    buffer.get(offset, text);
    return new String(text, StandardCharsets.UTF_8);
  }

  /** Returns the first section whose whole name matches {@code nameRegex}. */
  public @Nullable Section findSection(String nameRegex) {
    return sections.stream()
        .filter(section -> section.name().matches(nameRegex))
        .findFirst()
        .orElse(null);
  }

  /** Returns a copy that outlives the mapping of the file. */
  public ByteBuffer copyBytes(int offset, int size) {
    ByteBuffer source = bytes.slice(offset, size);
    return ByteBuffer.allocate(size).order(bytes.order()).put(0, source, 0, size);
  }

  /** Assumes the relative 32-bit addresses of GCC and Clang. Others fall outside the code. */
  public List<Function> listFunctions() {
    List<Function> functions = new ArrayList<>();
    Section table = findSection("\\.eh_frame");
    if (table == null) {
      return functions;
    }
    int end = table.offset() + table.size();
    for (int entry = table.offset();
        entry < end && bytes.getInt(entry) > 0;
        entry += 4 + bytes.getInt(entry)) {
      boolean isFunction = bytes.getInt(entry + 4) != 0;
      long start = table.address() + (entry + 8 - table.offset()) + bytes.getInt(entry + 8);
      int length = bytes.getInt(entry + 12);
      for (Section section : sections) {
        if (isFunction && section.containsCode(start, length)) {
          functions.add(new Function(section, start, length, entry - table.offset()));
        }
      }
    }
    return functions;
  }
}
