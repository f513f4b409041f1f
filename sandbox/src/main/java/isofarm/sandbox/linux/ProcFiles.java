package isofarm.sandbox.linux;

import isofarm.sandbox.error.SandboxException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Reads the host's /proc. All methods throw {@link UncheckedIOException} for an absent thread. */
public final class ProcFiles {
  /** The unit of the CPU times in /proc. */
  public static final long TICK_MILLIS = 10;

  /** Fields of /proc/TID/stat. {@code caughtSignals} omits the real-time signals. */
  public record Statistics(char state, long userTickCount, long caughtSignals) {}

  /** Fields of /proc/TID/fdinfo. */
  public record DescriptorState(long position, int flags) {}

  /** A line of /proc/TID/maps. {@code fileId} is the device and inode number. */
  public record Mapping(
      long start, long end, String permissions, long offset, String fileId, String path) {
    public boolean containsAddress(long address) {
      return address >= start && address < end;
    }

    public boolean isWritable() {
      return permissions.charAt(1) == 'w';
    }

    public boolean isShared() {
      return permissions.charAt(3) == 's';
    }

    /** Whether this is a private, executable mapping of a file. */
    public boolean isFileCode() {
      return permissions.charAt(2) == 'x' && !isShared() && path.startsWith("/");
    }
  }

  private ProcFiles() {}

  public static Statistics readStatistics(int hostTid) {
    String[] fields = readStatisticsFields(hostTid, "task/" + hostTid + "/stat");
    return new Statistics(
        fields[0].charAt(0), Long.parseLong(fields[11]), Long.parseUnsignedLong(fields[31]));
  }

  /** Returns the user CPU time of the process of {@code hostTid} and of its reaped children. */
  public static long readProcessCpuNanos(int hostTid) {
    String[] fields = readStatisticsFields(hostTid, "stat");
    return TimeUnit.MILLISECONDS.toNanos(
        TICK_MILLIS * (Long.parseLong(fields[11]) + Long.parseLong(fields[13])));
  }

  private static String[] readStatisticsFields(int hostTid, String name) {
    String text = readFile(hostTid, name);
    return text.substring(text.lastIndexOf(')') + 2).split(" ", -1);
  }

  /** Returns the last word of the line {@code name} of /proc/TID/status. */
  public static String readStatusField(int hostTid, String name) {
    return readFile(hostTid, "status")
        .lines()
        .filter(line -> line.startsWith(name + ":"))
        .map(line -> line.substring(line.lastIndexOf('\t') + 1))
        .findFirst()
        .orElseThrow(() -> new SandboxException("/proc/" + hostTid + "/status has no " + name));
  }

  /** Returns the resident memory that belongs to no file. */
  public static long readAnonymousBytes(int hostTid) {
    return Long.parseLong(readStatusField(hostTid, "RssAnon").replace("kB", "").strip()) << 10;
  }

  public static long readSignalSet(int hostTid, String name) {
    return Long.parseUnsignedLong(readStatusField(hostTid, name), 16);
  }

  /** Returns the id of the thread in its own PID namespace. */
  public static int readGuestTid(int hostTid) {
    return Integer.parseInt(readStatusField(hostTid, "NSpid"));
  }

  public static List<Mapping> readMappings(int hostTid) {
    return readFile(hostTid, "maps").lines().map(ProcFiles::parseMapping).toList();
  }

  public static List<Path> readMountPoints(int hostTid) {
    // The kernel writes a space as an octal escape.
    return readFile(hostTid, "mounts")
        .lines()
        .flatMap(line -> parsePath(line.split(" ", -1)[1].translateEscapes()).stream())
        .toList();
  }

  /** Converts a string with one character for each byte, if the JVM's locale can express it. */
  public static Optional<Path> parsePath(String bytes) {
    try {
      return Optional.of(
          Path.of(new String(bytes.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8)));
    } catch (InvalidPathException e) {
      return Optional.empty();
    }
  }

  public static String readProgramName(int hostTid) {
    try {
      return String.valueOf(Files.readSymbolicLink(getPath(hostTid, "exe")).getFileName());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static boolean hasDescriptor(int hostTid, int descriptor) {
    return Files.isSymbolicLink(getPath(hostTid, "fd/" + descriptor));
  }

  public static List<Integer> listDescriptors(int hostTid) throws IOException {
    try (Stream<Path> links = Files.list(getPath(hostTid, "fd"))) {
      return links
          .map(link -> Integer.valueOf(String.valueOf(link.getFileName())))
          .sorted()
          .toList();
    }
  }

  public static DescriptorState readDescriptorState(int hostTid, int descriptor) {
    // The file starts with "pos:", the position, "flags:" and the flags.
    String[] words = readFile(hostTid, "fdinfo/" + descriptor).split("[\t\n]", 5);
    return new DescriptorState(Long.parseLong(words[1]), Integer.parseInt(words[3], 8));
  }

  public static Path getPath(int hostTid, String name) {
    return Path.of("/proc/" + hostTid + "/" + name);
  }

  public static Mapping parseMapping(String line) {
    String[] fields = line.split(" ", 6);
    int separatorIndex = fields[0].indexOf('-');
    return new Mapping(
        Long.parseUnsignedLong(fields[0].substring(0, separatorIndex), 16),
        Long.parseUnsignedLong(fields[0].substring(separatorIndex + 1), 16),
        fields[1],
        Long.parseUnsignedLong(fields[2], 16),
        fields[3] + " " + fields[4],
        fields.length > 5 ? fields[5].strip() : "");
  }

  public static String readFile(int hostTid, String name) {
    try {
      return Files.readString(getPath(hostTid, name), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
