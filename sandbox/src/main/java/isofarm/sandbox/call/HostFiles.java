package isofarm.sandbox.call;

import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.namespace.PrivateMounts;
import java.io.IOException;
import java.io.UncheckedIOException;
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
      Pattern.compile("/proc/(?:self|thread-self|(\\d{1,9}))(?:/task/\\d+)?/(.+)");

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
  @Nullable String findReplacement(String path) {
    Matcher matcher = PROCESS_PATH.matcher(path);
    if (!matcher.matches()) {
      return createFile(path.replace('/', '-'), findMachineContent(path));
    } else if (!KERNEL_ENTRY.matcher(matcher.group(2)).matches()) {
      return createFile(matcher.group(2), findProcessContent(matcher.group(2)));
    } else if (matcher.group(1) == null) {
      return "/proc/thread-self/" + matcher.group(2);
    }
    // The host's /proc knows a process by its PID on the host.
    GuestProcess process = machine.processes.findProcess(Integer.parseInt(matcher.group(1)));
    return process == null ? null : "/proc/" + process.hostPid + "/" + matcher.group(2);
  }

  private @Nullable String createFile(String name, @Nullable String content) {
    if (content == null) {
      return null;
    }
    Path path = PrivateMounts.SUPERVISOR_DIRECTORY.resolve(name);
    if (createdNames.add(name)) {
      try {
        Files.writeString(machine.init.getHostPath(path), content);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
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

  private static @Nullable String findProcessContent(String name) {
    return switch (name) {
      case "stat" -> "1 (guest) R" + " 1".repeat(49) + "\n";
      case "statm" -> "1 1 1 1 0 1 0\n";
      default -> null;
    };
  }
}
