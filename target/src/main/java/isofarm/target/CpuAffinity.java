package isofarm.target;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.InconclusiveException;
import isofarm.config.TargetSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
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
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"), ISO_8859_1)) {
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
   * Restricts the calling thread to the core that it is running on, so that the instances that it
   * starts share that core. Does nothing for a SQL target, whose start can use several cores.
   */
  public static void shareCoreWithTarget(TargetSpec spec) throws InterruptedException {
    if (spec.protocol().isSql()) {
      return;
    }
    try {
      String status = Files.readString(Path.of("/proc/thread-self/stat"), ISO_8859_1);
      String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
      pinCurrentThread(Integer.parseInt(fields[PROCESSOR_FIELD_INDEX]));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Restricts the calling thread to {@code core}, one of {@link #listAllowedCores}. */
  public static void pinCurrentThread(int core) throws InterruptedException {
    try {
      String threadId =
          Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString();
      Process taskset =
          new ProcessBuilder("taskset", "-pc", Integer.toString(core), threadId)
              .redirectErrorStream(true)
              .start();
      String output = new String(taskset.getInputStream().readAllBytes(), UTF_8);
      if (taskset.waitFor() != 0) {
        throw new IOException(output.strip());
      }
    } catch (IOException e) {
      throw new InconclusiveException(
          "cannot pin a thread to core " + core + ": " + e.getMessage(), e);
    }
  }
}
