package isofarm.sandbox.core;

import static isofarm.sandbox.core.CoreSegment.PAGE_SIZE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.ProcFiles.Mapping;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The core file of one process.
 *
 * @param program the executable that a debugger needs with {@code file}
 */
public record CoreFile(Path file, Path program) {
  private static final int FILE_HEADER_SIZE = 64;
  private static final int PROGRAM_HEADER_SIZE = 56;
  private static final int PT_LOAD = 1;
  private static final int PT_NOTE = 4;

  /** The count of program headers has 16 bits, and its highest value is reserved. */
  private static final int MAX_SEGMENT_COUNT = 0xfffd;

  private static final int CHUNK_SIZE = 1 << 20;
  private static final ByteBuffer ZERO_PAGE = ByteBuffer.allocate(PAGE_SIZE);

  /**
   * Writes {@code PREFIX-PROGRAM-PID.core} in {@code directory}, and beside it a copy of each
   * binary of the process that is temporary, or that only its mount namespace has.
   *
   * @param hostTid a live thread of the process, all of whose {@code threads} are stopped
   * @param pid the id of the process in its own PID namespace
   */
  public static CoreFile writeCore(
      Path directory, String prefix, int hostTid, int pid, List<CoreThread> threads)
      throws IOException {
    List<CoreSegment> segments = CoreSegment.listSegments(hostTid);
    if (segments.size() > MAX_SEGMENT_COUNT) {
      throw new IOException("process " + pid + " has over " + MAX_SEGMENT_COUNT + " mappings");
    }
    List<Mapping> fileMappings =
        segments.stream().map(CoreSegment::mapping).filter(CoreSegment::hasLastingFile).toList();
    Map<String, Path> filesByPath = exportBinaries(directory, hostTid, fileMappings);
    Path program = Files.readSymbolicLink(ProcFiles.getPath(hostTid, "exe"));
    Path file = directory.resolve("%s-%s-%d.core".formatted(prefix, program.getFileName(), pid));
    byte[] notes = CoreNotes.encodeNotes(hostTid, pid, threads, fileMappings, filesByPath);
    Files.deleteIfExists(file);
    // The memory has the target's secrets.
    try (FileChannel output =
        FileChannel.open(
            file,
            Set.of(CREATE_NEW, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      writeSegments(output, hostTid, notes, segments);
    }
    return new CoreFile(
        file,
        fileMappings.stream()
            .filter(mapping -> parsePath(mapping).equals(program))
            .findFirst()
            .map(mapping -> filesByPath.get(mapping.path()))
            .orElse(program));
  }

  private static Path parsePath(Mapping mapping) {
    return ProcFiles.parsePath(mapping.path()).orElse(Path.of("/"));
  }

  private static Map<String, Path> exportBinaries(
      Path directory, int hostTid, List<Mapping> mappings) throws IOException {
    Map<String, Path> filesByPath = new HashMap<>();
    for (Mapping mapping : mappings) {
      if (mapping.isFileCode() && !filesByPath.containsKey(mapping.path())) {
        filesByPath.put(mapping.path(), exportBinary(directory, hostTid, parsePath(mapping)));
      }
    }
    mappings.forEach(mapping -> filesByPath.putIfAbsent(mapping.path(), parsePath(mapping)));
    return filesByPath;
  }

  private static Path exportBinary(Path directory, int hostTid, Path path) throws IOException {
    Path source = ProcFiles.getPath(hostTid, "root" + path);
    if (!Files.isRegularFile(source)
        || (!path.startsWith(System.getProperty("java.io.tmpdir")) && hasContent(path, source))) {
      return path;
    }
    // A debugger searches for a library by its name, so a copy keeps that if it can.
    Path copy = directory.resolve(String.valueOf(path.getFileName()));
    for (int number = 2; Files.exists(copy) && !hasContent(copy, source); number++) {
      copy = directory.resolve(path.getFileName() + "." + number);
    }
    if (!Files.exists(copy)) {
      Files.copy(source, copy);
      copyLinks(source, copy);
    }
    return copy;
  }

  /** The dynamic loader knows a library by its soname, which is often a symbolic link. */
  private static void copyLinks(Path source, Path copy) throws IOException {
    try (Stream<Path> siblings = Files.list(source.getParent())) {
      for (Path link : siblings.filter(Files::isSymbolicLink).toList()) {
        Path newLink = copy.resolveSibling(link.getFileName());
        if (Files.exists(link) && Files.isSameFile(link, source) && !Files.exists(newLink)) {
          Files.createSymbolicLink(newLink, copy.getFileName());
        }
      }
    }
  }

  private static boolean hasContent(Path file, Path source) throws IOException {
    return Files.isRegularFile(file) && Files.mismatch(file, source) < 0;
  }

  private static void writeSegments(
      FileChannel output, int hostTid, byte[] notes, List<CoreSegment> segments)
      throws IOException {
    int notesOffset = FILE_HEADER_SIZE + (1 + segments.size()) * PROGRAM_HEADER_SIZE;
    ByteBuffer head = Libc.createStructure(notesOffset + notes.length + PAGE_SIZE - 1 & -PAGE_SIZE);
    // ELF64, little-endian, version 1; ET_CORE for EM_X86_64.
    head.putInt(0x464c457f).putInt(0x010102).putLong(0).putShort((short) 4).putShort((short) 62);
    head.putInt(1).putLong(0).putLong(FILE_HEADER_SIZE).putLong(0).putInt(0);
    head.putShort((short) FILE_HEADER_SIZE).putShort((short) PROGRAM_HEADER_SIZE);
    head.putShort((short) (1 + segments.size())).position(FILE_HEADER_SIZE);
    head.putInt(PT_NOTE).putInt(0).putLong(notesOffset).putLong(0).putLong(0);
    head.putLong(notes.length).putLong(0).putLong(4);
    long offset = head.capacity();
    try (FileChannel memory = FileChannel.open(ProcFiles.getPath(hostTid, "mem"));
        FileChannel pageMap = FileChannel.open(ProcFiles.getPath(hostTid, "pagemap"))) {
      for (CoreSegment segment : segments) {
        Mapping mapping = segment.mapping();
        head.putInt(PT_LOAD).putInt(segment.getFlags()).putLong(offset);
        head.putLong(mapping.start()).putLong(0).putLong(segment.dumpedSize());
        head.putLong(mapping.end() - mapping.start()).putLong(PAGE_SIZE);
        copyPages(memory, pageMap, segment, output, offset);
        offset += segment.dumpedSize();
      }
    }
    writeBytes(output, head.put(notes).clear(), 0);
    // The last pages may be holes.
    writeBytes(output, ByteBuffer.allocate(1), offset);
  }

  /** Pages of zeros, and those that cannot be read, become holes of {@code output}. */
  private static void copyPages(
      FileChannel memory, FileChannel pageMap, CoreSegment segment, FileChannel output, long offset)
      throws IOException {
    ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(CHUNK_SIZE, segment.dumpedSize()));
    for (long position = 0; position < segment.dumpedSize(); position += CHUNK_SIZE) {
      long address = segment.mapping().start() + position;
      int size = (int) Math.min(CHUNK_SIZE, segment.dumpedSize() - position);
      if (segment.isPrivateAnonymous() && !hasUsedPage(pageMap, address, size)) {
        continue;
      }
      int readSize = readMemory(memory, address, chunk.clear().limit(size));
      for (int index = 0; index + PAGE_SIZE <= readSize; index += PAGE_SIZE) {
        ByteBuffer page = chunk.slice(index, PAGE_SIZE);
        if (!page.equals(ZERO_PAGE)) {
          writeBytes(output, page, offset + position + index);
        }
      }
    }
  }

  private static boolean hasUsedPage(FileChannel pageMap, long address, int size)
      throws IOException {
    ByteBuffer entries = Libc.createStructure(size / PAGE_SIZE * Long.BYTES);
    pageMap.read(entries, address / PAGE_SIZE * Long.BYTES);
    // The two highest bits of an entry mean present and swapped.
    return IntStream.range(0, size / PAGE_SIZE)
        .anyMatch(index -> entries.getLong(index * Long.BYTES) >>> 62 != 0);
  }

  /** Returns the bytes before the first unreadable page, such as one beyond the end of its file. */
  private static int readMemory(FileChannel memory, long address, ByteBuffer chunk)
      throws ClosedChannelException {
    try {
      return memory.read(chunk, address);
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      return 0;
    }
  }

  private static void writeBytes(FileChannel output, ByteBuffer bytes, long offset)
      throws IOException {
    while (bytes.hasRemaining()) {
      output.write(bytes, offset + bytes.position());
    }
  }
}
