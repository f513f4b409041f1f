package isofarm.target;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.InconclusiveException;
import isofarm.config.TargetSpec;
import isofarm.target.thread.CoreAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Pins threads to cores. A request and its reply are several times faster when client and server
 * share a core, because neither has to wake an idle one. Threads and processes inherit the affinity
 * of the thread that creates them.
 */
public final class CpuAffinity {
  private static final String ALLOWED_CORES_FIELD = "Cpus_allowed_list:";

  /** Field 39 of proc_pid_stat(5), counted from the field that follows the command name. */
  private static final int PROCESSOR_FIELD_INDEX = 36;

  private CpuAffinity() {}

  /** Returns the cores that this process may run on, in ascending order. */
  public static List<Integer> listAllowedCores() {
    return readCores(Path.of("/proc/self/status"));
  }

  /** Returns the cores that the calling thread may run on, in ascending order. */
  public static List<Integer> listThreadCores() {
    return readCores(Path.of("/proc/thread-self/status"));
  }

  private static List<Integer> readCores(Path statusFile) {
    try (Stream<String> lines = Files.lines(statusFile, ISO_8859_1)) {
      return lines
          .filter(line -> line.startsWith(ALLOWED_CORES_FIELD))
          .flatMap(line -> Arrays.stream(line.substring(ALLOWED_CORES_FIELD.length()).split(",")))
          .flatMap(range -> expandRange(range.strip()).boxed())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static IntStream expandRange(String range) {
    String[] bounds = range.split("-", 2);
    return IntStream.rangeClosed(
        Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]));
  }

  /**
   * Restricts the calling thread to {@code coreCount} cores, which the instances that it starts
   * then share. Does nothing for a native SQL target without {@code cores}, whose start can use
   * several.
   */
  public static void shareCoresWithTarget(TargetSpec spec, int coreCount)
      throws InterruptedException {
    if (spec.cores() != null || spec.usesSandbox() || !spec.protocol().isSql()) {
      pinCurrentThread(
          new CoreAllocator(listAllowedCores()).acquireCores(coreCount, List.of(getCurrentCore())));
    }
  }

  public static void shareCoreWithTarget(TargetSpec spec) throws InterruptedException {
    shareCoresWithTarget(spec, spec.getCoreCount());
  }

  public static int getCurrentCore() {
    try {
      String status = Files.readString(Path.of("/proc/thread-self/stat"), ISO_8859_1);
      String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
      return Integer.parseInt(fields[PROCESSOR_FIELD_INDEX]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void pinCurrentThread(int core) throws InterruptedException {
    pinCurrentThread(List.of(core));
  }

  /** Restricts the calling thread to {@code cores}, which are among {@link #listAllowedCores}. */
  public static void pinCurrentThread(List<Integer> cores) throws InterruptedException {
    String coreList = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    try {
      String threadId =
          Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString();
      Process taskset =
          new ProcessBuilder("taskset", "-pc", coreList, threadId)
              .redirectErrorStream(true)
              .start();
      String output = new String(taskset.getInputStream().readAllBytes(), UTF_8);
      if (taskset.waitFor() != 0) {
        throw new IOException(output.strip());
      }
    } catch (IOException e) {
      throw new InconclusiveException(
          "cannot pin a thread to cores " + coreList + ": " + e.getMessage(), e);
    }
  }
}
