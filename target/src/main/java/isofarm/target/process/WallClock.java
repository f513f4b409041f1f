package isofarm.target.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The wall clock of one node, which libfaketime offsets by the amount in a file. */
public final class WallClock {
  private static final String LIBRARY = "libfaketimeMT.so.1";

  /** Where Debian, Fedora, Arch Linux and {@code make install} put the library. */
  private static final List<String> LIBRARY_DIRECTORIES =
      List.of(
          "/usr/lib/x86_64-linux-gnu/faketime",
          "/usr/lib/aarch64-linux-gnu/faketime",
          "/usr/lib64/faketime",
          "/usr/lib/faketime",
          "/usr/local/lib/faketime");

  private final Path offsetFile;
  private int offsetMillis;

  WallClock(Path offsetFile) {
    this.offsetFile = offsetFile;
  }

  void addToEnvironment(Map<String, String> environment) throws IOException {
    Path library =
        LIBRARY_DIRECTORIES.stream()
            .map(directory -> Path.of(directory, LIBRARY))
            .filter(Files::exists)
            .findFirst()
            .orElseThrow(
                () ->
                    new InconclusiveException(
                        "the fault clock needs the package libfaketime: %s is in none of %s"
                            .formatted(LIBRARY, LIBRARY_DIRECTORIES)));
    Files.writeString(offsetFile, "+0\n");
    environment.merge(
        "LD_PRELOAD", library.toString(), (existing, added) -> existing + ":" + added);
    environment.put("FAKETIME_TIMESTAMP_FILE", offsetFile.toString());
    environment.put("FAKETIME_NO_CACHE", "1");
    environment.put("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    // This workaround for old versions of glibc makes a JVM's timed waits return at once.
    environment.put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
    // A step of a real clock does not change the times of existing files.
    environment.put("NO_FAKE_STAT", "1");
  }

  /** Steps the clock to the real time plus {@code millis}. */
  public void setOffset(int millis) {
    if (millis == offsetMillis) {
      return;
    }
    Path newFile = offsetFile.resolveSibling(offsetFile.getFileName() + ".new");
    try {
      Files.writeString(newFile, String.format(Locale.ROOT, "%+.3f\n", millis / 1000.0));
      Files.move(newFile, offsetFile, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new InconclusiveException("cannot write " + offsetFile + ": " + e, e);
    }
    offsetMillis = millis;
  }

  /**
   * Removes the shared memory that the library creates in a command's first process, {@code pid}.
   * It remains after a kill or an exec, and no process need have it mapped by then.
   */
  void removeSharedMemory(long pid) throws IOException {
    if (Files.exists(offsetFile)) {
      Files.deleteIfExists(Path.of("/dev/shm/faketime_shm_" + pid));
      Files.deleteIfExists(Path.of("/dev/shm/sem.faketime_sem_" + pid));
    }
  }

  public boolean hasOffset() {
    return offsetMillis != 0;
  }

  /** Throws {@link InvalidInputException} if {@code server} does not read this clock. */
  static void checkEffect(ProcessStatus server) {
    Path link = Path.of("/proc/" + server.pid() + "/exe");
    try {
      boolean hasLibrary = ProcessStatus.readProcessFile(server.pid(), "maps").contains(LIBRARY);
      boolean isGoProgram = readSectionNames(link).contains(".go.buildinfo");
      if (!hasLibrary || isGoProgram) {
        throw new InvalidInputException(
            "faults: clock has no effect on %s, which %s"
                .formatted(
                    Files.readSymbolicLink(link),
                    isGoProgram
                        ? "is a Go program and reads the time without the C library"
                        : "is statically linked or was started without LD_PRELOAD"));
      }
    } catch (NoSuchFileException e) {
      // The process has exited.
    } catch (IOException e) {
      throw new InconclusiveException("cannot check that the fault clock has an effect: " + e, e);
    }
  }

  /** Returns the section name table of a 64-bit program. The offsets are those of elf(5). */
  private static String readSectionNames(Path program) throws IOException {
    try (FileChannel file = FileChannel.open(program)) {
      ByteBuffer header = readBytes(file, 0, 64);
      long tableOffset = header.getLong(40);
      int entrySize = header.getChar(58);
      long namesIndex = header.getChar(62);
      if (namesIndex == 0) {
        return "";
      }
      ByteBuffer entry = readBytes(file, tableOffset + namesIndex * entrySize, entrySize);
      return ISO_8859_1.decode(readBytes(file, entry.getLong(24), entry.getInt(32))).toString();
    }
  }

  private static ByteBuffer readBytes(FileChannel file, long offset, int byteCount)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(byteCount).order(ByteOrder.nativeOrder());
    file.read(bytes, offset);
    return bytes.clear();
  }
}
