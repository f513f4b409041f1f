package isofarm.sandbox.code;

import isofarm.sandbox.linux.MappedFile;
import isofarm.sandbox.linux.Tracee;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the instructions of a program or library that are to be patched. */
final class PatchSites {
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

  /** The sites of {@link InstructionTraps} and of {@link Redirection}. */
  record Sites(Offsets traps, Offsets jumps, boolean isGo) {
    Sites() {
      this(new Offsets(new TreeSet<>()), new Offsets(new TreeSet<>()), false);
    }
  }

  private static final int MAX_CACHE_SIZE = 1000;

  /** By the identity, size and modification time of a file. */
  private static final Map<Map<String, Object>, Sites> CACHE = new ConcurrentHashMap<>();

  private final ByteBuffer file;
  private final Sites sites = new Sites();

  private PatchSites(ByteBuffer file) {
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
      return new PatchSites(mapping.bytes).scanSections();
    } catch (IOException | IndexOutOfBoundsException e) {
      return new Sites();
    }
  }

  private Sites scanSections() {
    ElfFile elfFile = new ElfFile(file);
    ElfFile.Section text = elfFile.findSection("\\.text");
    // Go has no unwind table, but its linker keeps all data out of .text.
    boolean isGo = elfFile.findSection("\\.go\\.buildinfo|.*\\.gopclntab") != null;
    if (text != null && isGo) {
      scanFunction(text.offset(), text.offset() + text.size());
    }
    for (ElfFile.Function function : elfFile.listFunctions()) {
      scanFunction(function.getFileOffset(), function.getFileOffset() + function.length());
    }
    return new Sites(sites.traps(), sites.jumps(), isGo);
  }

  private void scanFunction(int start, int end) {
    int position = start;
    while (position < end
        && !Instruction.isCandidate(file, position)
        && file.getShort(position) != Tracee.SYSCALL_OPCODE) {
      position++;
    }
    if (position == end) {
      return;
    }
    Sites functionSites = new Sites();
    BitSet jumpTargets = new BitSet();
    for (position = start; position < end; ) {
      Instruction instruction = Instruction.decodeInstruction(file, position);
      if (instruction.getKind() != Instruction.Kind.OTHER) {
        functionSites.traps().values().add(position);
      }
      if (Redirection.measureSite(file, position) > 0) {
        functionSites.jumps().values().add(position);
      }
      long target = findJumpTarget(position, instruction.length());
      if (target >= start && target < end) {
        jumpTargets.set((int) target - start);
      }
      position += instruction.length();
    }
    functionSites
        .jumps()
        .values()
        .removeIf(
            site ->
                !jumpTargets
                    .get(site - start + 1, site - start + Redirection.measureSite(file, site))
                    .isEmpty());
    if (position == end) {
      sites.traps().values().addAll(functionSites.traps().values());
      sites.jumps().values().addAll(functionSites.jumps().values());
    }
  }

  /** Returns -1 unless the instruction at {@code position} is a relative jump. */
  private long findJumpTarget(int position, int length) {
    int opcode = file.get(position) & 0xff;
    if (opcode == 0xeb || opcode >> 4 == 7) {
      return (long) position + length + file.get(position + 1);
    }
    boolean isNearJump =
        opcode == 0xe9 || (opcode == 0x0f && (file.get(position + 1) & 0xf0) == 0x80);
    return isNearJump
        ? (long) position + length + file.getInt(position + length - Integer.BYTES)
        : -1;
  }
}
