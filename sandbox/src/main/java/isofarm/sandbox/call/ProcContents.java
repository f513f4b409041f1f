package isofarm.sandbox.call;

import static isofarm.sandbox.time.Nanos.SECOND;

import isofarm.sandbox.guest.GuestNode;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.linux.ProcFiles;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The text of the files under /proc and /sys, for an idle machine that is equal on every host. */
final class ProcContents {
  private static final String MOUNTS =
      """
      /dev/root / ext4 rw,relatime 0 0
      proc /proc proc rw,relatime 0 0
      /dev/sda /tmp ext4 rw,relatime 0 0
      /dev/sda /var/tmp ext4 rw,relatime 0 0
      tmpfs /dev/shm tmpfs rw,relatime 0 0
      """;

  private static final String MOUNT_INFORMATION =
      """
      1 1 0:3 / / rw,relatime - ext4 /dev/root rw
      2 1 0:4 / /proc rw,relatime - proc proc rw
      3 1 0:1 / /tmp rw,relatime - ext4 /dev/sda rw
      4 1 0:1 / /var/tmp rw,relatime - ext4 /dev/sda rw
      5 1 0:2 / /dev/shm rw,relatime - tmpfs tmpfs rw
      """;

  private static final String NETWORK_DEVICES =
      """
      Inter-|   Receive                                                |  Transmit
       face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets errs drop fifo colls carrier compressed
          lo: 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0
      """;

  private static final String PROCESS_STATUS =
      """
      Name:\tguest
      Umask:\t0022
      State:\tR (running)
      Tgid:\t%d
      Pid:\t%d
      PPid:\t%d
      TracerPid:\t0
      Uid:\t65534\t65534\t65534\t65534
      Gid:\t65534\t65534\t65534\t65534
      VmPeak:\t  131072 kB
      VmSize:\t  131072 kB
      VmLck:\t       0 kB
      VmHWM:\t   16384 kB
      VmRSS:\t   16384 kB
      RssAnon:\t   16384 kB
      RssFile:\t       0 kB
      RssShmem:\t       0 kB
      VmData:\t   16384 kB
      VmSwap:\t       0 kB
      Threads:\t%d
      Cpus_allowed_list:\t0-%d
      voluntary_ctxt_switches:\t0
      nonvoluntary_ctxt_switches:\t0
      """;

  private static final String MAPPING_COUNTERS =
      """
      Size: 4 kB
      Rss: 4 kB
      Pss: 4 kB
      Shared_Clean: 0 kB
      Shared_Dirty: 0 kB
      Private_Clean: 0 kB
      Private_Dirty: 4 kB
      AnonHugePages: 0 kB
      Swap: 0 kB
      VmFlags: mr
      """;

  private ProcContents() {}

  static @Nullable String findMachineContent(Machine machine, GuestThread caller, String path) {
    long kibibyteCount = MachineCalls.MEMORY_SIZE / 1024;
    return switch (path) {
      case "/sys/devices/system/cpu/possible",
          "/sys/devices/system/cpu/online",
          "/sys/devices/system/cpu/present" ->
          "0-" + (machine.cpuCount - 1) + "\n";
      case "/proc/meminfo" ->
          """
      MemTotal: %d kB
      MemFree: %d kB
      MemAvailable: %2$d kB
      Buffers: 0 kB
      Cached: 0 kB
      Active: 0 kB
      Inactive: 0 kB
      SwapTotal: 0 kB
      SwapFree: 0 kB
      Dirty: 0 kB
      Shmem: 0 kB
      """
              .formatted(kibibyteCount, kibibyteCount / 2);
      case "/proc/cpuinfo" ->
          formatProcessors(
              machine,
              "processor\t: %d\nmodel name\t: virtual\ncpu MHz\t\t: 1000.000\nphysical id\t: 0\ncore id\t\t: %1$d\n\n");
      case "/proc/stat" ->
          "cpu  1 0 1 1 0 0 0 0 0 0\n%sctxt 0\nbtime %d\nprocesses 1\nprocs_running 1\nprocs_blocked 0\n"
              .formatted(
                  formatProcessors(machine, "cpu%d 1 0 1 1 0 0 0 0 0 0\n"),
                  caller.process.node.clock.getBootWallTime() / SECOND);
      case "/proc/uptime" -> caller.process.node.clock.getUptime() / SECOND + ".00 0.00\n";
      case "/proc/loadavg" -> "0.00 0.00 0.00 1/1 1\n";
      case "/proc/version" -> "Linux version 5.12.0\n";
      case "/proc/sys/kernel/osrelease" -> "5.12.0\n";
      case "/proc/sys/kernel/hostname" -> "localhost\n";
      case "/proc/sys/kernel/random/boot_id" -> createBootId(caller.process.node) + "\n";
      case "/proc/sys/kernel/random/uuid" ->
          UUID.nameUUIDFromBytes(caller.choices.generateBytes(16)) + "\n";
      case "/proc/vmstat" -> "pgpgin 0\npgpgout 0\npswpin 0\npswpout 0\npgfault 0\npgmajfault 0\n";
      case "/proc/diskstats" -> "   8       0 sda 0 0 0 0 0 0 0 0 0 0 0\n";
      case "/proc/mounts" -> MOUNTS;
      case "/proc/filesystems" -> "nodev\tproc\nnodev\ttmpfs\n\text4\n";
      case "/proc/net/dev" -> NETWORK_DEVICES;
      case "/proc/net/if_inet6" -> "00000000000000000000000000000001 01 80 10 80       lo\n";
      case "/proc/sys/vm/overcommit_memory", "/proc/sys/vm/swappiness" -> "0\n";
      case "/proc/sys/vm/max_map_count" -> "1048576\n";
      case "/proc/sys/fs/file-max", "/proc/sys/kernel/pid_max", "/proc/sys/kernel/threads-max" ->
          "4194304\n";
      case "/proc/sys/net/core/somaxconn" -> "4096\n";
      default -> null;
    };
  }

  private static UUID createBootId(GuestNode node) {

    return UUID.nameUUIDFromBytes(
        (node.number + " " + node.rebootCount).getBytes(StandardCharsets.US_ASCII));
  }

  private static String formatProcessors(Machine machine, String template) {
    return IntStream.range(0, machine.cpuCount)
        .mapToObj(template::formatted)
        .collect(Collectors.joining());
  }

  static @Nullable String findProcessContent(Machine machine, GuestThread thread, String entry) {
    GuestProcess process = thread.process;
    return switch (entry) {
      case "statm" -> "32768 4096 0 1 0 4096 0\n";
      case "status" ->
          PROCESS_STATUS.formatted(
              process.pid,
              thread.tid,
              process.parent == null ? 1 : process.parent.pid,
              process.threads.size(),
              machine.cpuCount - 1);
      case "io" ->
          "rchar: 0\nwchar: 0\nsyscr: 0\nsyscw: 0\nread_bytes: 0\nwrite_bytes: 0\ncancelled_write_bytes: 0\n";
      case "maps" -> formatMappings(thread);
      case "smaps" -> formatMappings(thread).replace("\n", "\n" + MAPPING_COUNTERS);
      case "mounts" -> MOUNTS;
      case "mountinfo" -> MOUNT_INFORMATION;
      case "cgroup" -> "0::/\n";
      case "net/dev" -> NETWORK_DEVICES;
      default -> null;
    };
  }

  /**
   * Merges all adjacent mappings that can be, since the kernel merges fewer in a restored process.
   */
  private static String formatMappings(GuestThread thread) {
    List<ProcFiles.Mapping> mappings = ProcFiles.readMappings(thread.tracee.hostTid);
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < mappings.size(); index++) {
      ProcFiles.Mapping first = mappings.get(index);
      while (index + 1 < mappings.size()
          && isContinuation(mappings.get(index), mappings.get(index + 1))) {
        index++;
      }
      String file =
          first.path().startsWith("/")
              ? "00:01 " + Integer.toUnsignedString(first.path().hashCode())
              : "00:00 0";
      String fields =
          "%08x-%08x %s %08x %s "
              .formatted(
                  first.start(),
                  mappings.get(index).end(),
                  first.permissions(),
                  first.offset(),
                  file);
      text.append(first.path().isEmpty() ? fields : "%-73s%s".formatted(fields, first.path()))
          .append('\n');
    }
    return text.toString();
  }

  private static boolean isContinuation(ProcFiles.Mapping first, ProcFiles.Mapping second) {
    return first.end() == second.start()
        && first.permissions().equals(second.permissions())
        && first.path().equals(second.path())
        && first.fileId().equals(second.fileId())
        && (!first.path().startsWith("/")
            || second.offset() - first.offset() == second.start() - first.start());
  }
}
