package isofarm.sandbox.snapshot;

import static isofarm.sandbox.linux.OpenFlags.O_CLOEXEC;
import static isofarm.sandbox.linux.OpenFlags.O_PATH;
import static isofarm.sandbox.linux.OpenFlags.O_RDWR;
import static isofarm.sandbox.linux.OpenFlags.O_WRONLY;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.DUP3;
import static isofarm.sandbox.linux.Syscall.FCNTL;
import static isofarm.sandbox.linux.Syscall.FLOCK;
import static isofarm.sandbox.linux.Syscall.LSEEK;
import static isofarm.sandbox.snapshot.InjectedCalls.requireCall;

import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.FileStatus;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Tracee;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A descriptor of a regular file or a directory. A restored process opens a file of its own again,
 * because a description that the template keeps would hold its locks after a kill. It inherits a
 * description that is deleted, shared or read-only on the host.
 */
final class DescriptorImage {
  static final int LOCK_SH = 1;
  static final int LOCK_EX = 2;
  static final int LOCK_NB = 4;
  static final String DELETED_SUFFIX = " (deleted)";

  private static final int F_SETFL = 4;
  private static final int F_SETLK = 6;
  private static final int F_OFD_SETLK = 37;
  private static final int O_DIRECTORY = 0x10000;
  private static final int O_TMPFILE_BIT = 0x400000;

  /**
   * The words of a line "lock: INDEX: KIND ADVISORY MODE PID INODE START END" of /proc/PID/fdinfo.
   */
  private record Lock(String kind, boolean isExclusive, long start, long length) {
    static Lock parseLock(String[] words) {
      long start = Long.parseLong(words[7]);
      return new Lock(
          words[2],
          words[4].equals("WRITE"),
          start,
          words[8].equals("EOF") ? 0 : Long.parseLong(words[8]) - start + 1);
    }
  }

  final GuestProcess process;
  final FileStatus status;
  private final int number;
  private final Path path;
  private final long offset;
  private final int flags;
  private final List<Lock> locks;
  private boolean isInherited;
  private @Nullable ContentImage deletedContent;

  private DescriptorImage(GuestProcess process, int number, FileStatus status) throws IOException {
    this.process = process;
    this.number = number;
    this.status = status;
    path = Files.readSymbolicLink(ProcFiles.getPath(process.hostPid, "fd/" + number));
    List<String[]> lines =
        ProcFiles.readFile(process.hostPid, "fdinfo/" + number)
            .lines()
            .map(line -> line.split("\\s+", -1))
            .toList();
    offset = Long.parseLong(lines.get(0)[1]);
    flags = Integer.parseInt(lines.get(1)[1], 8);
    locks = lines.stream().filter(words -> words[0].equals("lock:")).map(Lock::parseLock).toList();
    if (path.toString().matches("/proc/\\d+(/.*)?")) {
      throw new SnapshotException(
          "the target keeps " + path.getFileName() + " of a process open in /proc");
    }
  }

  /** Returns the descriptors of {@code process} in ascending order. */
  static List<DescriptorImage> listDescriptors(GuestProcess process) throws IOException {
    List<DescriptorImage> images = new ArrayList<>();
    try (Stream<Path> links = Files.list(ProcFiles.getPath(process.hostPid, "fd"))) {
      for (Path link : links.toList()) {
        FileStatus status = FileStatus.findStatus(link).orElseThrow();
        int number = Integer.parseInt(String.valueOf(link.getFileName()));
        if (process.descriptors.findFile(number) == null
            && (status.isRegular() || status.isDirectory())) {
          images.add(new DescriptorImage(process, number, status));
        }
      }
    }
    images.sort(Comparator.comparingInt(image -> image.number));
    return images;
  }

  boolean isInherited() {
    return isInherited;
  }

  boolean hasFlock() {
    return locks.stream().anyMatch(lock -> lock.kind().equals("FLOCK"));
  }

  /** {@code aliases} are all descriptors of the instance with this one's inode number. */
  void prepareTemplate(
      Tracee template, List<DescriptorImage> aliases, FileTreeImage files, PageStore store)
      throws IOException {
    boolean isDeleted = path.toString().endsWith(DELETED_SUFFIX);
    boolean isMutable = status.device() == files.device || (flags & (O_WRONLY | O_RDWR)) != 0;
    isInherited =
        isDeleted
            || (!isMutable && locks.isEmpty())
            || aliases.stream().anyMatch(this::sharesDescription);
    if (!isInherited) {
      requireCall(template, CLOSE, number);
      return;
    } else if (locks.stream().anyMatch(lock -> !lock.kind().equals("POSIX"))) {
      throw new SnapshotException(
          "the target has locked " + path + " through a deleted or shared descriptor");
    }
    if (status.device() == files.device) {
      files.pinnedInodes.add(status.inode());
    }
    if (isDeleted && isMutable && status.isRegular()) {
      deletedContent = new ContentImage(store, getLink(template));
    }
  }

  private boolean sharesDescription(DescriptorImage other) {
    return other != this
        && other.offset == offset
        && ((other.flags ^ flags) & ~O_CLOEXEC) == 0
        && Libc.mayShareDescription(process.hostPid, number, other.process.hostPid, other.number);
  }

  private Path getLink(Tracee template) {
    return ProcFiles.getPath(template.hostTid, "fd/" + number);
  }

  void restoreDescriptor(Tracee template, Tracee leader) throws IOException {
    if (deletedContent != null) {
      Path link = getLink(template);
      deletedContent.restoreContent(link);
      status.restoreModificationTime(link, FileStatus.findStatus(link).orElseThrow());
    }
    if (!isInherited) {
      long opened =
          InjectedCalls.openFile(
              leader, path, flags & ~O_TMPFILE_BIT & (status.isDirectory() ? -1 : ~O_DIRECTORY));
      if (opened != number) {
        requireCall(leader, DUP3, opened, number, flags & O_CLOEXEC);
        requireCall(leader, CLOSE, opened);
      }
    } else if ((flags & (O_WRONLY | O_RDWR)) != 0) {
      requireCall(leader, FCNTL, number, F_SETFL, flags);
    }
    if ((isInherited || offset != 0) && (flags & O_PATH) == 0) {
      requireCall(leader, LSEEK, number, offset, 0);
    }
  }

  /** Must follow every close in the process, since one releases the file's POSIX locks. */
  void restoreLocks(Tracee leader) {
    for (Lock lock : locks) {
      if (lock.kind().equals("FLOCK")) {
        requireCall(leader, FLOCK, number, (lock.isExclusive() ? LOCK_EX : LOCK_SH) | LOCK_NB);
      } else {
        leader.memory.writeLongs(
            SharedPage.SCRATCH_ADDRESS, lock.isExclusive() ? 1 : 0, lock.start(), lock.length(), 0);
        requireCall(
            leader,
            FCNTL,
            number,
            lock.kind().equals("POSIX") ? F_SETLK : F_OFD_SETLK,
            SharedPage.SCRATCH_ADDRESS);
      }
    }
  }
}
