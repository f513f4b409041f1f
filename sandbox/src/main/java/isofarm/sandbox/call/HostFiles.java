package isofarm.sandbox.call;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.namespace.PrivateMounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Replaces the files under /proc and /sys, which describe the host. */
final class HostFiles {
  private static final Pattern PROCESS_PATH =
      Pattern.compile("/proc/(self|thread-self|\\d{1,9})(?:/task/(\\d{1,9}))?/(.+)");

  /** The entries of a process's directory whose content is deterministic. */
  private static final Pattern KERNEL_ENTRY =
      Pattern.compile("maps|exe|cmdline|environ|comm|(fd|cwd|root)(/.*)?");

  private final Machine machine;
  private final Set<String> createdNames = new HashSet<>();

  HostFiles(Machine machine) {
    this.machine = machine;
  }

  static boolean isHostState(String path) {
    return path.startsWith("/proc/") || path.startsWith("/sys/") || path.equals("/proc");
  }

  /** Returns the path to use instead of {@code path}, or null if the file does not exist. */
  @Nullable String findReplacement(GuestThread caller, String path) throws IOException {
    Matcher matcher = PROCESS_PATH.matcher(path);
    if (!matcher.matches()) {
      return createFile(path.replace('/', '-'), findMachineContent(path));
    }
    String id = matcher.group(2) == null ? matcher.group(1) : matcher.group(2);
    GuestThread thread =
        switch (id) {
          case "self" -> caller.process.threads.get(0);
          case "thread-self" -> caller;
          default -> machine.processes.findThread(Integer.parseInt(id));
        };
    String entry = matcher.group(3);
    if (thread == null) {
      return null;
    } else if (KERNEL_ENTRY.matcher(entry).matches()) {
      // The host's /proc knows a thread by its id on the host.
      return "/proc/" + thread.tracee.hostTid + "/" + entry;
    }
    return entry.equals("stat")
        ? thread.getStateFile(machine.init).toString()
        : createFile("statm", entry.equals("statm") ? "1 1 1 1 0 1 0\n" : null);
  }

  private @Nullable String createFile(String name, @Nullable String content) throws IOException {
    if (content == null) {
      return null;
    }
    Path path = PrivateMounts.SUPERVISOR_DIRECTORY.resolve(name);
    if (createdNames.add(name)) {
      Files.writeString(machine.init.getHostPath(path), content);
    }
    return path.toString();
  }

  private @Nullable String findMachineContent(String path) {
    long kibibyteCount = MachineCalls.MEMORY_SIZE / 1024;
    return switch (path) {
      case "/sys/devices/system/cpu/possible",
          "/sys/devices/system/cpu/online",
          "/sys/devices/system/cpu/present" ->
          "0-" + (machine.cpuCount - 1) + "\n";
      case "/proc/meminfo" ->
          "MemTotal: %d kB\nMemFree: %d kB\nMemAvailable: %2$d kB\n"
              .formatted(kibibyteCount, kibibyteCount / 2);
      case "/proc/cpuinfo" ->
          IntStream.range(0, machine.cpuCount)
              .mapToObj(index -> "processor\t: " + index + "\ncpu MHz\t\t: 1000.000\n\n")
              .collect(Collectors.joining());
      case "/proc/loadavg" -> "0.00 0.00 0.00 1/1 1\n";
      case "/proc/net/if_inet6" -> "00000000000000000000000000000001 01 80 10 80       lo\n";
      default -> null;
    };
  }
}
