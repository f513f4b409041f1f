package isofarm.sandbox.call;

import static isofarm.sandbox.linux.Errno.ENOENT;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.linux.ErrnoException;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Syscall;
import isofarm.sandbox.namespace.PrivateMounts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the files under /proc and /sys, which describe the host. One without a replacement is
 * absent if the target has started without it, and otherwise the host's.
 */
final class HostFiles {
  private static final Pattern PROCESS_PATH =
      Pattern.compile("/proc/(self|thread-self|\\d{1,9})(?:/task/(\\d{1,9}))?(?:/(.*))?");

  /** The entries of a process's directory whose content is deterministic. */
  private static final Pattern KERNEL_ENTRY =
      Pattern.compile("|exe|cmdline|environ|comm|limits|mem|coredump_filter|(fd|cwd|root)(/.*)?");

  private static final Pattern DESCRIPTOR_OR_ID_PATH = Pattern.compile("/proc/(\\d|[^/]+/fd/)");

  private static final int MAX_PATH_LENGTH = 2048;

  private final Machine machine;
  private final Map<String, String> contentsByName = new HashMap<>();

  HostFiles(Machine machine) {
    this.machine = machine;
  }

  static boolean isHostState(String path) {
    return path.startsWith("/proc/") || path.startsWith("/sys/") || path.equals("/proc");
  }

  /**
   * Returns whether {@code path} is host state that names no descriptor and no process by its id.
   */
  static boolean hasReplacement(String path) {
    return isHostState(path) && !DESCRIPTOR_OR_ID_PATH.matcher(path).lookingAt();
  }

  /**
   * Executes the pending call, whose argument {@code pathIndex} is {@code path} or its replacement.
   */
  long executeCall(GuestThread thread, String path, int pathIndex) {
    if (!isHostState(path)) {
      return thread.executeCall();
    }
    long[] arguments = IntStream.range(0, 4).mapToLong(thread::getArgument).toArray();
    arguments[pathIndex] = putReplacement(thread, path);
    return thread.executeCall(
        Objects.requireNonNull(Syscall.findByNumber(thread.getCallNumber())), arguments);
  }

  /** Returns the guest address of the path to use instead of {@code path}, or throws ENOENT. */
  long putReplacement(GuestThread thread, String path) {
    String replacement;
    try {
      replacement = findReplacement(thread, path.replaceAll("/+$", "").replaceAll("//+", "/"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (replacement == null || replacement.length() > MAX_PATH_LENGTH) {
      throw new ErrnoException(ENOENT);
    }
    return machine.sharedPage.putScratchString(replacement);
  }

  private @Nullable String findReplacement(GuestThread caller, String path) throws IOException {
    Matcher matcher = PROCESS_PATH.matcher(path);
    if (path.equals("/proc")) {
      return createDirectory(
          "proc",
          machine.processes.getProcesses().stream()
              .map(process -> process.threads.get(0))
              .toList());
    } else if (!matcher.matches()) {
      String content = ProcContents.findMachineContent(machine, caller, path);
      return content == null
          ? findHostFile(caller, path, path)
          : createFile(path.replace('/', '-'), content);
    }
    String id = matcher.group(2) == null ? matcher.group(1) : matcher.group(2);
    GuestThread thread =
        switch (id) {
          case "self" -> caller.process.threads.get(0);
          case "thread-self" -> caller;
          default -> machine.processes.findThread(Integer.parseInt(id));
        };
    return thread == null
        ? null
        : findProcessFile(caller, thread, Objects.requireNonNullElse(matcher.group(3), ""));
  }

  private @Nullable String findProcessFile(GuestThread caller, GuestThread thread, String entry)
      throws IOException {
    // The host's /proc knows a thread by its id on the host.
    String hostPath = "/proc/" + thread.tracee.hostTid + "/" + entry;
    if (KERNEL_ENTRY.matcher(entry).matches()) {
      return hostPath;
    } else if (entry.equals("stat")) {
      return thread.getStateFile(machine.init).toString();
    } else if (entry.equals("task")) {
      return createDirectory("task" + thread.process.pid, thread.process.threads);
    }
    String content = ProcContents.findProcessContent(machine, thread, entry);
    return content == null
        ? findHostFile(caller, "/proc/PID/" + entry, hostPath)
        : createFile(entry.replace('/', '-') + thread.tid, content);
  }

  private @Nullable String findHostFile(GuestThread caller, String name, String hostPath) {
    return machine.refusals.refuseIfOptional(caller, name) ? null : hostPath;
  }

  /** A descriptor of an earlier version keeps its content. */
  private String createFile(String name, String content) throws IOException {
    Path path = PrivateMounts.SUPERVISOR_DIRECTORY.resolve(name);
    if (!content.equals(contentsByName.put(name, content))) {
      Files.deleteIfExists(machine.init.getHostPath(path));
      Files.writeString(machine.init.getHostPath(path), content, StandardCharsets.ISO_8859_1);
    }
    return path.toString();
  }

  /** Returns a directory that has an entry for each of {@code threads}. */
  private String createDirectory(String name, List<GuestThread> threads) throws IOException {
    Path path = PrivateMounts.SUPERVISOR_DIRECTORY.resolve(name);
    Path directory = machine.init.getHostPath(path);
    if (!Files.exists(directory)) {
      Files.createDirectory(directory);
    }
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.toList()) {
        Files.delete(entry);
      }
    }
    for (GuestThread thread : threads) {
      Files.createSymbolicLink(
          directory.resolve(Integer.toString(thread.tid)),
          ProcFiles.getPath(thread.tracee.hostTid, ""));
    }
    return path.toString();
  }
}
