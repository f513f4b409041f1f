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
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** The wall clock of one node, which libfaketime offsets by the amount in a file. */
public final class WallClock {
  /**
   * The signals that a running server gets, as bits of a signal mask: USR1, USR2, ALRM, CHLD, URG,
   * VTALRM, PROF, IO, and the real-time signals from 34, which glibc does not use itself.
   */
  private static final long ASYNCHRONOUS_SIGNALS =
      IntStream.concat(IntStream.of(10, 12, 14, 17, 23, 26, 27, 29), IntStream.rangeClosed(34, 64))
          .mapToLong(WallClock::getSignalBit)
          .sum();

  /** A JVM's handlers of SIGUSR2 and SIGRTMAX-2 do not read the time. */
  private static final long JVM_SIGNALS = getSignalBit(12) | getSignalBit(62);

  static final String UNSAFE_HANDLER_MESSAGE =
      "faults: clock can crash a server that handles a signal such as SIGALRM or SIGUSR1, unless it steps by whole seconds; set target.statement_timeout and target.start_timeout to at least 2s";

  private static final int MAX_START_ERROR_MILLIS = 50;

  private final Path offsetFile;
  private int offsetMillis;
  private boolean isSignalSafe;
  private boolean hasStepped;
  private boolean alignsStarts;
  private boolean hasUnsafeHandler;
  private long startSeconds;
  private int maxRoundedSeconds;

  WallClock(Path offsetFile) {
    this.offsetFile = offsetFile;
  }

  /**
   * Makes the clock readable in a signal handler: the library then takes the time at the process's
   * start from stat(2), where it would allocate memory to read the offset. Offsets are rounded up
   * to whole seconds, or down if that would exceed {@code maxOffsetMillis}. Each start has an error
   * of up to a second.
   *
   * @throws InvalidInputException if {@code maxOffsetMillis} is under a second
   */
  void enableSignalSafety(int maxOffsetMillis) {
    maxRoundedSeconds = maxOffsetMillis / 1000;
    if (!allowsSignalSafety(maxOffsetMillis)) {
      throw new InvalidInputException(UNSAFE_HANDLER_MESSAGE);
    }
    isSignalSafe = true;
  }

  static boolean allowsSignalSafety(int maxOffsetMillis) {
    return maxOffsetMillis >= 1000;
  }

  boolean isSignalSafe() {
    return isSignalSafe;
  }

  /** Returns whether this clock may ever have differed from the real time. */
  boolean hasDeviated() {
    return isSignalSafe || hasStepped;
  }

  /** Delays each start until a whole second, so that the signal-safe clocks of nodes agree. */
  void enableStartAlignment() {
    alignsStarts = true;
  }

  /** Called before each start of the command. */
  void prepareStart() throws IOException {
    while (alignsStarts && System.currentTimeMillis() % 1000 > MAX_START_ERROR_MILLIS) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    if (isSignalSafe) {
      startSeconds = Math.round(System.currentTimeMillis() / 1000.0);
      writeOffset(offsetMillis);
    }
  }

  void addToEnvironment(Map<String, String> environment) throws IOException {
    Path library = offsetFile.resolveSibling(FaketimeLibrary.FILE_NAME);
    FaketimeLibrary.writeCopy(library);
    Files.writeString(offsetFile, "+0\n");
    environment.merge(
        "LD_PRELOAD", library.toString(), (existing, added) -> existing + ":" + added);
    if (isSignalSafe) {
      environment.put("FAKETIME", "%");
      environment.put("FAKETIME_FOLLOW_FILE", offsetFile.toString());
      environment.put("FAKETIME_DONT_RESET", "1");
    } else {
      environment.put("FAKETIME_TIMESTAMP_FILE", offsetFile.toString());
    }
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
    try {
      writeOffset(millis);
    } catch (IOException e) {
      throw new InconclusiveException("cannot write " + offsetFile + ": " + e, e);
    }
    offsetMillis = millis;
    hasStepped = true;
  }

  private void writeOffset(int millis) throws IOException {
    Path newFile = offsetFile.resolveSibling(offsetFile.getFileName() + ".new");
    Files.writeString(newFile, String.format(Locale.ROOT, "%+.3f\n", millis / 1000.0));
    if (isSignalSafe) {
      long absoluteMillis = Math.abs((long) millis);
      long seconds =
          Math.max(
              absoluteMillis / 1000, Math.min((absoluteMillis + 999) / 1000, maxRoundedSeconds));
      Files.setLastModifiedTime(
          newFile,
          FileTime.from(Instant.ofEpochSecond(startSeconds + Integer.signum(millis) * seconds)));
    }
    Files.move(newFile, offsetFile, StandardCopyOption.ATOMIC_MOVE);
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
      boolean hasLibrary =
          ProcessStatus.readProcessFile(server.pid(), "maps").contains(FaketimeLibrary.FILE_NAME);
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

  /**
   * Throws {@link InvalidInputException} if reading this clock can corrupt the heap of {@code
   * server}, or of one of {@code members} that it has forked.
   */
  void checkSignalSafety(ProcessStatus server, Collection<ProcessStatus> members) {
    if (!isSignalSafe
        && members.stream()
            .filter(member -> member.pid() == server.pid() || member.parentPid() == server.pid())
            .anyMatch(WallClock::handlesAsynchronousSignal)) {
      hasUnsafeHandler = true;
      throw new InvalidInputException(UNSAFE_HANDLER_MESSAGE);
    }
  }

  /** Returns whether {@link #checkSignalSafety} has thrown. */
  boolean hasUnsafeHandler() {
    return hasUnsafeHandler;
  }

  private static boolean handlesAsynchronousSignal(ProcessStatus process) {
    long signals = process.readHandledSignals() & ASYNCHRONOUS_SIGNALS;
    return (signals & ~JVM_SIGNALS) != 0
        || (signals != 0
            && !ProcessStatus.readProcessFile(process.pid(), "maps").contains("/libjvm.so"));
  }

  /**
   * Returns whether the mask {@code signals} adds an asynchronous signal to {@code initialSignals},
   * the mask at readiness. A JVM may install its second handler later.
   */
  static boolean hasNewUnsafeSignal(long initialSignals, long signals) {
    long ignoredSignals = initialSignals | ((initialSignals & JVM_SIGNALS) != 0 ? JVM_SIGNALS : 0);
    return (signals & ASYNCHRONOUS_SIGNALS & ~ignoredSignals) != 0;
  }

  private static long getSignalBit(int signal) {
    return 1L << (signal - 1);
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
