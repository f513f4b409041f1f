package isofarm.sandbox.code;

import isofarm.sandbox.linux.MappedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the instructions of a program or library that are to be patched. */
final class ElfFile {
  /** Offsets of instructions in a file. */
  record Offsets(Set<Integer> values) {
    /** Returns those in the {@code length} bytes at {@code offset} that are at {@code address}. */
    List<Long> getAddresses(long address, long length, long offset) {
      return values.stream()
          .filter(value -> value >= offset && value - offset < length)
          .map(value -> address + value - offset)
          .toList();
    }
  }

  /** The sites of {@link InstructionTraps} and of {@link CallRedirection}. */
  record Sites(Offsets traps, Offsets calls) {
    Sites() {
      this(new Offsets(new TreeSet<>()), new Offsets(new TreeSet<>()));
    }
  }

  private record Section(String name, long flags, long address, int offset, int size) {
    boolean containsCode(long start, long length) {
      return (flags & SHF_EXECINSTR) != 0
          && length >= 0
          && start >= address
          && start + length <= address + size;
    }
  }

  private static final int MAGIC = 0x464c457f;
  private static final long SHF_EXECINSTR = 4;
  private static final int SECTION_HEADER_SIZE = 64;
  private static final int MAX_CACHE_SIZE = 1000;

  /** By the identity, size and modification time of a file. */
  private static final Map<Map<String, Object>, Sites> CACHE = new ConcurrentHashMap<>();

  private final ByteBuffer file;
  private final List<Section> sections = new ArrayList<>();
  private final Sites sites = new Sites();

  private ElfFile(ByteBuffer file) {
    this.file = file;
  }

  /** Returns no site for a file that is unreadable or has no valid section table. */
  static Sites findSites(Path path) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      // The device number of an overlay differs between instances.
      Map<String, Object> key = Files.readAttributes(path, "unix:ino,size,ctime");
      if (CACHE.size() > MAX_CACHE_SIZE) {
        CACHE.clear();
      }
      return attributes.isRegularFile()
          ? CACHE.computeIfAbsent(key, unused -> scanFile(path, attributes.size()))
          : new Sites();
    } catch (IOException e) {
      return new Sites();
    }
  }

  private static Sites scanFile(Path path, long size) {
    try (MappedFile mapping =
        new MappedFile(path, (int) Math.min(size, Integer.MAX_VALUE), false)) {
      return new ElfFile(mapping.bytes).scanSections();
    } catch (IOException | IndexOutOfBoundsException e) {
      return new Sites();
    }
  }

  private Sites scanSections() {
    if (file.getInt(0) == MAGIC) {
      readSections();
    }
    // Go has no unwind table, but its linker keeps all data out of .text.
    boolean isGo =
        sections.stream()
            .anyMatch(section -> section.name().matches("\\.go\\.buildinfo|.*\\.gopclntab"));
    for (Section section : sections) {
      if (isGo && section.name().equals(".text")) {
        scanFunction(section.offset(), section.offset() + section.size());
      } else if (section.name().equals(".eh_frame")) {
        scanUnwindTable(section);
      }
    }
    return sites;
  }

  private void readSections() {
    int tableOffset = (int) file.getLong(0x28);
    int namesOffset =
        (int) file.getLong(tableOffset + SECTION_HEADER_SIZE * file.getShort(0x3e) + 24);
    for (int index = 0; index < file.getShort(0x3c); index++) {
      int header = tableOffset + SECTION_HEADER_SIZE * index;
      StringBuilder name = new StringBuilder();
      for (int position = namesOffset + file.getInt(header); file.get(position) != 0; position++) {
        name.append((char) file.get(position));
      }
      sections.add(
          new Section(
              name.toString(),
              file.getLong(header + 8),
              file.getLong(header + 16),
              (int) file.getLong(header + 24),
              (int) file.getLong(header + 32)));
    }
  }

  /** Assumes the relative 32-bit addresses of GCC and Clang. Others fall outside the code. */
  private void scanUnwindTable(Section table) {
    int end = table.offset() + table.size();
    for (int entry = table.offset();
        entry < end && file.getInt(entry) > 0;
        entry += 4 + file.getInt(entry)) {
      boolean isFunction = file.getInt(entry + 4) != 0;
      long start = table.address() + (entry + 8 - table.offset()) + file.getInt(entry + 8);
      int length = file.getInt(entry + 12);
      for (Section section : sections) {
        if (isFunction && section.containsCode(start, length)) {
          int offset = section.offset() + (int) (start - section.address());
          scanFunction(offset, offset + length);
        }
      }
    }
  }

  private void scanFunction(int start, int end) {
    int position = start;
    while (position < end
        && !Instruction.isCandidate(file, position)
        && !CallRedirection.isCallSite(file, position)) {
      position++;
    }
    if (position == end) {
      return;
    }
    Sites functionSites = new Sites();
    for (position = start; position < end; ) {
      Instruction instruction = Instruction.decodeInstruction(file, position);
      if (instruction.getKind() != Instruction.Kind.OTHER) {
        functionSites.traps().values().add(position);
      } else if (CallRedirection.isCallSite(file, position)) {
        functionSites.calls().values().add(position);
      }
      position += instruction.length();
    }
    if (position == end) {
      sites.traps().values().addAll(functionSites.traps().values());
      sites.calls().values().addAll(functionSites.calls().values());
    }
  }
}
