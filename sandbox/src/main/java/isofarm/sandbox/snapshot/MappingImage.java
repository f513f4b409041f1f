package isofarm.sandbox.snapshot;

import static isofarm.sandbox.linux.OpenFlags.O_RDWR;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.FLOCK;
import static isofarm.sandbox.linux.Syscall.MADVISE;
import static isofarm.sandbox.linux.Syscall.MINCORE;
import static isofarm.sandbox.linux.Syscall.MMAP;
import static isofarm.sandbox.linux.Syscall.MUNMAP;
import static isofarm.sandbox.linux.Syscall.SHMAT;
import static isofarm.sandbox.linux.Syscall.SHMDT;
import static isofarm.sandbox.snapshot.InjectedCalls.requireCall;

import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Tracee;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The mappings of one process that a fork shares or omits. */
final class MappingImage {
  private static final int MADV_REMOVE = 9;
  private static final int MAP_SHARED_FIXED = 0x11;
  private static final int SHM_RDONLY = 0x1000;

  /**
   * For a flag of /proc/PID/smaps, the advice that sets it: MADV_DONTFORK or MADV_WIPEONFORK. The
   * next number clears it.
   */
  private static final Map<String, Integer> FORK_ADVICE = Map.of("dc", 10, "wf", 18);

  /** An entry of /proc/PID/smaps. */
  private record Area(ProcFiles.Mapping mapping, List<String> flags, boolean isSwapped) {
    long getStart() {
      return mapping.start();
    }

    long getSize() {
      return mapping.end() - mapping.start();
    }

    /** For a System V segment, this is its id. */
    long getInode() {
      return Long.parseUnsignedLong(mapping.fileId().split(" ", 2)[1]);
    }

    int getProtection() {
      return (flags.contains("rd") ? 1 : 0)
          | (flags.contains("wr") ? 2 : 0)
          | (flags.contains("ex") ? 4 : 0);
    }
  }

  /**
   * A mapping of a file with a name. {@code lockOperation} is the flock that only the mapping
   * holds, or 0.
   */
  private record FileArea(Area area, Path path, int lockOperation) {}

  private final List<Area> areas = new ArrayList<>();
  private final List<Area> advisedAreas;
  private final List<Area> segmentAreas = new ArrayList<>();
  private final List<FileArea> fileAreas = new ArrayList<>();
  private final Map<Area, SharedMemoryImage> contents = new LinkedHashMap<>();

  MappingImage(int hostPid) {
    ProcFiles.Mapping mapping = null;
    boolean isSwapped = false;
    for (String line : ProcFiles.readFile(hostPid, "smaps").lines().toList()) {
      if (!Character.isUpperCase(line.charAt(0))) {
        mapping = ProcFiles.parseMapping(line);
      } else if (line.startsWith("Swap:")) {
        isSwapped = !line.endsWith(" 0 kB");
      } else if (line.startsWith("VmFlags:")) {
        areas.add(
            new Area(Objects.requireNonNull(mapping), List.of(line.split(" ", -1)), isSwapped));
      }
    }
    advisedAreas =
        areas.stream()
            .filter(area -> area.flags().stream().anyMatch(FORK_ADVICE::containsKey))
            .toList();
  }

  /** Sets or clears the advice that excludes mappings from a fork. */
  void setForkAdvice(Tracee tracee, boolean isSet) {
    for (Area area : advisedAreas) {
      FORK_ADVICE.forEach(
          (flag, advice) -> {
            if (area.flags().contains(flag)) {
              requireCall(
                  tracee, MADVISE, area.getStart(), area.getSize(), isSet ? advice : advice + 1);
            }
          });
    }
  }

  /** A mapping in the template would keep a segment attached, and a file locked. */
  void prepareTemplate(Tracee template, SnapshotParts parts) throws IOException {
    for (Area area : areas) {
      String path = area.mapping().path();
      Path guestPath = ProcFiles.parsePath(path).orElseThrow();
      boolean isPrivateFile = area.mapping().fileId().startsWith(parts.formatDevice());
      if (!area.mapping().isShared()) {
        if (isPrivateFile) {
          parts.files.privatelyMappedInodes.add(area.getInode());
        }
      } else if (path.startsWith("/SYSV")
          && parts.machine.ipcObjects.segments.containsKey((int) area.getInode())) {
        segmentAreas.add(area);
        requireCall(template, SHMDT, area.getStart());
      } else if (path.endsWith(DescriptorImage.DELETED_SUFFIX)) {
        saveContent(template, area, parts);
      } else if (guestPath.equals(SharedPage.FILE)) {
        parts.files.pinnedInodes.add(area.getInode());
        parts.machine.mappedInodes.add(area.getInode());
      } else if (isPrivateFile || area.flags().contains("sh")) {
        fileAreas.add(new FileArea(area, guestPath, findLock(guestPath, area, parts)));
        requireCall(template, MUNMAP, area.getStart(), area.getSize());
      }
    }
  }

  /**
   * A JVM locks its performance data and closes the descriptor. The mapping then holds the lock.
   */
  private static int findLock(Path guestPath, Area area, SnapshotParts parts) throws IOException {
    if (parts.listDescriptors(area.getInode()).stream().anyMatch(DescriptorImage::hasFlock)) {
      return 0;
    }
    int descriptor = ContentImage.openFile(parts.machine.init.getHostPath(guestPath), 0);
    int operation =
        Libc.callKernel(FLOCK, descriptor, DescriptorImage.LOCK_EX | DescriptorImage.LOCK_NB, 0, 0)
                == 0
            ? 0
            : Libc.callKernel(
                        FLOCK, descriptor, DescriptorImage.LOCK_SH | DescriptorImage.LOCK_NB, 0, 0)
                    == 0
                ? DescriptorImage.LOCK_SH
                : DescriptorImage.LOCK_EX;
    // A process that another thread spawns may have a copy of the descriptor for a moment.
    Libc.callKernel(FLOCK, descriptor, 8 /* LOCK_UN */, 0, 0);
    Libc.callKernel(CLOSE, descriptor, 0, 0, 0);
    return operation;
  }

  private void saveContent(Tracee template, Area area, SnapshotParts parts) {
    ProcFiles.Mapping mapping = area.mapping();
    boolean hasDescriptor =
        !mapping.path().startsWith("/SYSV")
            && parts.listDescriptors(area.getInode()).stream()
                .anyMatch(
                    descriptor ->
                        mapping
                            .fileId()
                            .startsWith(SnapshotParts.formatDevice(descriptor.status.device())));
    if (!area.flags().contains("sh")
        || hasDescriptor
        || !parts.savedRanges.add(
            List.of(mapping.path(), mapping.fileId(), mapping.offset(), area.getSize()))) {
      return;
    } else if (!mapping.path().startsWith("/dev/zero") && !mapping.path().startsWith("/SYSV")) {
      // Without a descriptor the file's size is unknown, and mremap can reach the rest of it.
      throw new SnapshotException("the target has mapped and closed " + mapping.path());
    } else if (area.isSwapped() || (area.getProtection() & 3) != 3) {
      throw new SnapshotException(
          "the shared mapping of " + mapping.path() + " is swapped out or not writable");
    }
    BitSet residentPages = new BitSet();
    int pageCount = PageStore.countPages(area.getSize());
    for (int start = 0; start < pageCount; start += SharedPage.SCRATCH_SIZE) {
      int count = Math.min(SharedPage.SCRATCH_SIZE, pageCount - start);
      requireCall(
          template,
          MINCORE,
          area.getStart() + (long) start * PageStore.PAGE_SIZE,
          (long) count * PageStore.PAGE_SIZE,
          SharedPage.SCRATCH_ADDRESS);
      ByteBuffer vector = template.memory.readStructure(SharedPage.SCRATCH_ADDRESS, count);
      for (int index = 0; index < count; index++) {
        residentPages.set(start + index, (vector.get(index) & 1) != 0);
      }
    }
    contents.put(
        area,
        new SharedMemoryImage(
            parts.store, template.memory, area.getStart(), area.getSize(), residentPages));
  }

  void restoreMappings(Tracee template, Tracee leader) throws IOException {
    // The template keeps its page table entries, so writes through it cause no page faults.
    for (Map.Entry<Area, SharedMemoryImage> content : contents.entrySet()) {
      long start = content.getKey().getStart();
      content.getValue().writeData(template.memory, start);
      content
          .getValue()
          .visitHoles(
              (offset, length) ->
                  requireCall(template, MADVISE, start + offset, length, MADV_REMOVE));
    }
    for (Area area : segmentAreas) {
      requireCall(
          leader,
          SHMAT,
          area.getInode(),
          area.getStart(),
          area.flags().contains("wr") ? 0 : SHM_RDONLY);
    }
    for (FileArea file : fileAreas) {
      Area area = file.area();
      long descriptor =
          InjectedCalls.openFile(leader, file.path(), area.flags().contains("sh") ? O_RDWR : 0);
      requireCall(
          leader,
          MMAP,
          area.getStart(),
          area.getSize(),
          area.getProtection(),
          MAP_SHARED_FIXED,
          descriptor,
          area.mapping().offset());
      if (file.lockOperation() != 0) {
        // Another mapping of the file may have taken the lock already.
        InjectedCalls.attemptCall(
            leader, FLOCK, descriptor, file.lockOperation() | DescriptorImage.LOCK_NB);
      }
      requireCall(leader, CLOSE, descriptor);
    }
    setForkAdvice(leader, true);
  }
}
