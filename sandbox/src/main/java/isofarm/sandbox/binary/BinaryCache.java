package isofarm.sandbox.binary;

import isofarm.sandbox.code.ElfFile;
import isofarm.sandbox.linux.MappedFile;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads each binary once, also if every instance has its own copy of the file. */
public final class BinaryCache {
  /** The checksums of the code, of the symbols and of the lines. */
  private static final Map<List<Object>, SoftReference<Binary>> BY_CONTENT = new HashMap<>();

  /** The name, inode number, size and change time of a file. */
  private static final Map<List<Object>, SoftReference<Binary>> BY_FILE = new HashMap<>();

  private static final int MAX_SIZE = 1000;

  private BinaryCache() {}

  /** Returns null for a file that is unreadable, is in no location, or has no valid code. */
  public static synchronized @Nullable Binary readBinary(Path path, Path guestPath) {
    String fileName = String.valueOf(guestPath.getFileName());
    if (!CodeRole.canHaveLocations(fileName)) {
      return null;
    }
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      List<Object> key = List.of(fileName, Files.readAttributes(path, "unix:ino,size,ctime"));
      Binary binary = findEntry(BY_FILE, key);
      if (binary == null) {
        try (MappedFile mapping =
            new MappedFile(path, (int) Math.min(attributes.size(), Integer.MAX_VALUE), false)) {
          binary = readBinary(fileName, new ElfFile(mapping.bytes));
        }
        addEntry(BY_FILE, key, binary);
      }
      return binary;
    } catch (IOException | IndexOutOfBoundsException e) {
      return null;
    }
  }

  private static @Nullable Binary readBinary(String fileName, ElfFile file) {
    ElfFile.Section text = findCode(file);
    if (text == null) {
      return null;
    }
    int id = computeChecksum(file, text);
    List<Object> key =
        List.of(
            id,
            text,
            computeChecksum(file, file.findSection("\\.strtab")),
            computeChecksum(file, file.findSection("\\.(z?debug_line|gnu_debuglink)")),
            computeChecksum(file, file.findSection(".*\\.gopclntab")));
    Binary binary = findEntry(BY_CONTENT, key);
    if (binary == null) {
      binary = new Binary(id, fileName, file, text);
      addEntry(BY_CONTENT, key, binary);
    }
    return binary;
  }

  /** Returns the span of .text and of the executable sections that are mapped with it. */
  private static ElfFile.@Nullable Section findCode(ElfFile file) {
    ElfFile.Section text = file.findSection("\\.text");
    if (text == null) {
      return null;
    }
    long distance = text.address() - text.offset();
    int start = text.offset();
    int end = start;
    for (ElfFile.Section section : file.sections) {
      if (section.isCode() && section.address() - section.offset() == distance) {
        start = Math.min(start, section.offset());
        end = Math.max(end, section.offset() + section.size());
      }
    }
    return end + distance > Integer.MAX_VALUE
        ? null
        : new ElfFile.Section(text.name(), text.flags(), start + distance, start, end - start, 0);
  }

  private static int computeChecksum(ElfFile file, ElfFile.@Nullable Section section) {
    CRC32C checksum = new CRC32C();
    if (section != null) {
      checksum.update(file.bytes.slice(section.offset(), section.size()));
    }
    return (int) checksum.getValue();
  }

  private static @Nullable Binary findEntry(
      Map<List<Object>, SoftReference<Binary>> cache, List<Object> key) {
    SoftReference<Binary> reference = cache.get(key);
    return reference == null ? null : reference.get();
  }

  private static void addEntry(
      Map<List<Object>, SoftReference<Binary>> cache, List<Object> key, @Nullable Binary binary) {
    if (cache.size() >= MAX_SIZE) {
      cache.clear();
    }
    if (binary != null) {
      cache.put(key, new SoftReference<>(binary));
    }
  }
}
