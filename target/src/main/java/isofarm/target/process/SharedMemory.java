package isofarm.target.process;

import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The shared memory that one command created, which outlives a process that is killed or crashes.
 * An object is the command's if it did not exist when the command started, and one of its processes
 * is the creator (System V) or has mapped it (POSIX, which records no creator). It is removed only
 * if no process uses it any longer.
 */
final class SharedMemory {
  private static final File POSIX_DIRECTORY = new File("/dev/shm");
  private static final Path SEGMENT_TABLE = Path.of("/proc/sysvipc/shm");

  /**
   * A line of proc_pid_maps(5). It shows a named semaphore under a former name, so inodes identify
   * files.
   */
  private static final Pattern MAPPED_INODE = Pattern.compile(" (\\d+) +/dev/shm/");

  private static final Pattern WRITABLE_INODE = Pattern.compile(" rw.s \\S+ \\S+" + MAPPED_INODE);

  /** A row of {@link #SEGMENT_TABLE}. */
  private record Segment(String id, long creatorPid, boolean isAttached) {}

  private final Set<String> earlierFileNames = listFileNames();
  private final Set<String> earlierSegmentIds =
      listSegments().stream().map(Segment::id).collect(Collectors.toSet());
  private final Set<Long> ownInodes = new HashSet<>();
  private final Set<Long> onceMappedInodes = new HashSet<>();
  private final Set<String> ownSegmentIds = new HashSet<>();
  private List<Long> latestPids = List.of();
  private long recordedModificationMillis = POSIX_DIRECTORY.lastModified();
  private long polledModificationMillis = recordedModificationMillis;
  private Set<Object> polledInodes = Set.of();

  /**
   * Notes the files that live processes have mapped. Costs one system call if there is no new file.
   */
  synchronized void recordFiles(Supplier<List<ProcessStatus>> processes) {
    long modificationMillis = POSIX_DIRECTORY.lastModified();
    if (modificationMillis != recordedModificationMillis) {
      recordedModificationMillis = modificationMillis;
      processes.get().forEach(process -> ownInodes.addAll(listMappedInodes(process.pid())));
    }
  }

  /**
   * Notes the files that were new at the previous call and are mapped now, since a mapping follows
   * the creation. After a crash, nothing shows which files a process had mapped.
   */
  synchronized void pollFiles(Supplier<List<ProcessStatus>> processes) {
    if (!onceMappedInodes.containsAll(polledInodes)) {
      processes.get().stream()
          .flatMap(process -> listMappedInodes(process.pid(), WRITABLE_INODE).stream())
          .filter(polledInodes::contains)
          .forEach(onceMappedInodes::add);
    }
    long modificationMillis = POSIX_DIRECTORY.lastModified();
    polledInodes =
        modificationMillis == polledModificationMillis ? Set.of() : listNewFiles().keySet();
    polledModificationMillis = modificationMillis;
  }

  /** Returns the files that did not exist when the command started, by inode. */
  private Map<Object, Path> listNewFiles() {
    Map<Object, Path> filesByInode = new HashMap<>();
    for (String name : listFileNames()) {
      Path file = POSIX_DIRECTORY.toPath().resolve(name);
      try {
        if (!earlierFileNames.contains(name)) {
          filesByInode.put(Files.getAttribute(file, "unix:ino", LinkOption.NOFOLLOW_LINKS), file);
        }
      } catch (IOException e) {
        // Its owner has removed it since the listing.
      }
    }
    return filesByInode;
  }

  /** Counts the files of {@link #pollFiles} as the command's. */
  synchronized void recordCrash() {
    ownInodes.addAll(onceMappedInodes);
  }

  /** Notes the processes that may have crashed by the next {@link #recordSegments}. */
  void recordProcesses(List<ProcessStatus> processes) {
    latestPids = processes.stream().map(ProcessStatus::pid).toList();
  }

  /**
   * Notes the segments that {@code processes}, which run or have just ended, or the recorded ones
   * created.
   */
  void recordSegments(Supplier<List<ProcessStatus>> processes) {
    List<Segment> segments =
        listSegments().stream()
            .filter(segment -> !earlierSegmentIds.contains(segment.id()))
            .toList();
    if (!segments.isEmpty()) {
      List<Long> pids = processes.get().stream().map(ProcessStatus::pid).toList();
      segments.stream()
          .filter(
              segment ->
                  pids.contains(segment.creatorPid()) || latestPids.contains(segment.creatorPid()))
          .forEach(segment -> ownSegmentIds.add(segment.id()));
    }
  }

  /** Removes the recorded objects that remain after the command has ended. */
  synchronized void removeObjects() throws IOException {
    for (Segment segment : ownSegmentIds.isEmpty() ? List.<Segment>of() : listSegments()) {
      if (ownSegmentIds.contains(segment.id()) && !segment.isAttached()) {
        new ProcessBuilder("ipcrm", "-m", segment.id())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .onExit()
            .join();
      }
    }
    Map<Object, Path> filesByInode = ownInodes.isEmpty() ? new HashMap<>() : listNewFiles();
    filesByInode.keySet().retainAll(ownInodes);
    if (!filesByInode.isEmpty()) {
      ProcessHandle.allProcesses()
          .forEach(process -> listMappedInodes(process.pid()).forEach(filesByInode::remove));
    }
    for (Path file : filesByInode.values()) {
      if (ProcessHandle.allProcesses()
          .noneMatch(process -> SocketTable.isOpenIn(process.pid(), Set.of(file.toString())))) {
        Files.deleteIfExists(file);
      }
    }
  }

  private static List<Long> listMappedInodes(long pid) {
    return listMappedInodes(pid, MAPPED_INODE);
  }

  private static List<Long> listMappedInodes(long pid, Pattern pattern) {
    return pattern
        .matcher(ProcessStatus.readProcessFile(pid, "maps"))
        .results()
        .map(line -> Long.valueOf(line.group(1)))
        .toList();
  }

  private static Set<String> listFileNames() {
    return Set.copyOf(Arrays.asList(requireNonNullElse(POSIX_DIRECTORY.list(), new String[0])));
  }

  private static List<Segment> listSegments() {
    try {
      // The columns are key, shmid, perms, size, cpid, lpid and nattch.
      return Files.readAllLines(SEGMENT_TABLE).stream()
          .skip(1)
          .map(line -> line.strip().split(" +", -1))
          .map(fields -> new Segment(fields[1], Long.parseLong(fields[4]), !fields[6].equals("0")))
          .toList();
    } catch (IOException e) {
      return List.of(); // The kernel has no System V IPC.
    }
  }
}
