package isofarm.sandbox.snapshot;

import static isofarm.sandbox.linux.OpenFlags.O_PATH;
import static isofarm.sandbox.linux.Syscall.CLOSE;

import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.jvm.AgentHost;
import isofarm.sandbox.linux.FileAttributes;
import isofarm.sandbox.linux.FileStatus;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.namespace.HostOverlays;
import isofarm.sandbox.namespace.InitProcess;
import isofarm.sandbox.namespace.PrivateMounts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The files of an instance's tmpfs. A restore visits every entry, but reads only those whose change
 * time differs or that have been mapped.
 */
final class FileTreeImage {
  /** A change this soon after the previous one may leave the change time as it is. */
  private static final long TIMESTAMP_RESOLUTION = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int PERMISSION_BITS = 07777;

  /** One name, and the file that it had in the snapshot. */
  private final class Entry {
    final Path guestPath;
    final Path hostPath;
    final byte[] relativePath;
    final FileStatus saved;

    /** The oldest first. Mount points have no entry of their own. */
    final List<Path> names = new ArrayList<>();

    final List<Entry> children = new ArrayList<>();

    /** The first entry with the same inode. */
    final Entry firstLink;

    @Nullable ContentImage content;
    @Nullable Path linkTarget;
    @Nullable FileAttributes attributes;

    /** The status after the latest restore. */
    FileStatus latest;

    boolean hasReliableChangeTime;

    Entry(Path guestPath, FileStatus saved) {
      this.guestPath = guestPath;
      this.saved = saved;
      hostPath = init.getHostPath(guestPath);
      relativePath = encodePath(guestPath);
      firstLink = entriesByInode.computeIfAbsent(saved.inode(), unused -> this);
      latest = saved;
    }

    void recordStatus(FileStatus status) {
      latest = status;
      hasReliableChangeTime =
          TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) - status.changeTime()
              > TIMESTAMP_RESOLUTION;
    }
  }

  /** The device of the tmpfs. */
  final long device;

  /** The files that a template uses, and which so cannot be replaced by a copy. */
  final Set<Long> pinnedInodes = new HashSet<>();

  /**
   * The files of private mappings. A truncation discards even the pages that a template has copied.
   */
  final Set<Long> privatelyMappedInodes = new HashSet<>();

  private final InitProcess init;
  private final PageStore store;
  private final int rootDescriptor;
  private final List<Entry> roots = new ArrayList<>();
  private final Map<Long, Entry> entriesByInode = new HashMap<>();
  private final DirectoryOrder order;

  FileTreeImage(InitProcess init, PageStore store) throws IOException {
    this.init = init;
    this.store = store;
    order = new DirectoryOrder(init.getHostPath(SharedPage.FILE), init.getHostPath(AgentHost.JAR));
    device = FileStatus.findStatus(init.getHostPath(SharedPage.FILE)).orElseThrow().device();
    rootDescriptor = ContentImage.openFile(init.getHostPath(Path.of("/")), O_PATH);
  }

  void saveFiles() throws IOException {
    for (Path directory : PrivateMounts.PRIVATE_DIRECTORIES) {
      if (Files.isDirectory(directory)) {
        saveEntry(directory, roots);
      }
    }
  }

  private static byte[] encodePath(Path guestPath) {
    return ("." + guestPath + "\0").getBytes(StandardCharsets.UTF_8);
  }

  private FileStatus requireStatus(Path guestPath, byte[] relativePath) throws IOException {
    FileStatus status = FileStatus.findEntryStatus(rootDescriptor, relativePath);
    if (status == null) {
      throw new IOException("cannot read the status of " + guestPath);
    }
    return status;
  }

  private void saveEntry(Path guestPath, List<Entry> siblings) throws IOException {
    FileStatus status = requireStatus(guestPath, encodePath(guestPath));
    if (status.device() != device
        || (HostOverlays.isLayerStorage(guestPath)
            && guestPath.endsWith("work")
            && guestPath.getNameCount() == PrivateMounts.SUPERVISOR_DIRECTORY.getNameCount() + 2)) {
      return;
    }
    Entry entry = new Entry(guestPath, status);
    entry.recordStatus(status);
    siblings.add(entry);
    // Overlays keep their own state in the extended attributes of their layers.
    if ((status.isDirectory() || status.isRegular()) && !HostOverlays.isLayerStorage(guestPath)) {
      entry.attributes = FileAttributes.readAttributes(entry.hostPath);
    }
    if (status.isDirectory()) {
      entry.names.addAll(order.listNames(entry.hostPath));
      for (Path name : entry.names) {
        saveEntry(guestPath.resolve(name), entry.children);
      }
    } else if (status.isSymbolicLink()) {
      entry.linkTarget = Files.readSymbolicLink(entry.hostPath);
    } else if (status.isRegular() && entry.firstLink == entry) {
      entry.content = new ContentImage(store, entry.hostPath);
    }
  }

  /**
   * Returns the new inode number of each file that has been recreated since the snapshot, by its
   * old one.
   */
  Map<Long, Long> restoreFiles(Set<Long> mappedInodes) throws IOException {
    Map<Long, Long> newInodes = new HashMap<>();
    for (Entry root : roots) {
      restoreEntry(root, mappedInodes, newInodes);
    }
    return newInodes;
  }

  private void restoreEntry(Entry entry, Set<Long> mappedInodes, Map<Long, Long> newInodes)
      throws IOException {
    FileStatus status = FileStatus.findEntryStatus(rootDescriptor, entry.relativePath);
    boolean isReplaced = status == null || status.inode() != entry.firstLink.latest.inode();
    if (status == null || isReplaced) {
      recreateEntry(entry);
      status = requireStatus(entry.guestPath, entry.relativePath);
    } else if (status.changeTime() != entry.latest.changeTime()
        && privatelyMappedInodes.contains(status.inode())) {
      throw new SnapshotException(
          "the target changed " + entry.guestPath + ", which it has mapped privately");
    }
    // A mapping of a file in a layer has the inode number of the overlay.
    boolean mayDiffer =
        isReplaced
            || !entry.hasReliableChangeTime
            || !status.equals(entry.latest)
            || mappedInodes.contains(status.inode())
            || mappedInodes.contains(entry.saved.inode())
            || (status.isRegular() && HostOverlays.isLayerStorage(entry.guestPath));
    if (mayDiffer) {
      grantAccess(entry.hostPath, status);
      if (entry.content != null) {
        entry.content.restoreContent(entry.hostPath);
      } else if (status.isDirectory()) {
        deleteAddedEntries(entry);
      }
    }
    for (Entry child : entry.children) {
      restoreEntry(child, mappedInodes, newInodes);
    }
    if (mayDiffer) {
      restoreMetadata(entry);
    }
    if (entry.latest.inode() != entry.saved.inode()) {
      newInodes.put(entry.saved.inode(), entry.latest.inode());
    }
  }

  private void recreateEntry(Entry entry) throws IOException {
    requireOutsideLayers(entry.guestPath);
    if (pinnedInodes.contains(entry.saved.inode())) {
      throw new SnapshotException(
          "the target removed "
              + entry.guestPath
              + ", which is a working directory or has a shared descriptor");
    }
    deleteTree(entry.hostPath);
    if (entry.firstLink != entry) {
      Files.createLink(entry.hostPath, entry.firstLink.hostPath);
    } else if (entry.linkTarget != null) {
      Files.createSymbolicLink(entry.hostPath, entry.linkTarget);
    } else if (entry.saved.isDirectory()) {
      Files.createDirectory(entry.hostPath);
    } else if (Libc.createNode(rootDescriptor, entry.relativePath, entry.saved.mode()) != 0) {
      throw new IOException("cannot create " + entry.guestPath);
    }
  }

  /** The kernel does not notice a change of the names below a mounted overlay. */
  private static void requireOutsideLayers(Path guestPath) {
    if (HostOverlays.isLayerStorage(guestPath)) {
      throw new SnapshotException(
          "the target created, changed or removed "
              + guestPath.getFileName()
              + " outside its data directory and /tmp");
    }
  }

  private void deleteAddedEntries(Entry directory) throws IOException {
    Set<Path> savedNames = new HashSet<>(directory.names);
    for (Path name : order.listNames(directory.hostPath)) {
      if (!savedNames.contains(name)) {
        requireOutsideLayers(directory.guestPath.resolve(name));
        deleteTree(directory.hostPath.resolve(name));
      }
    }
  }

  private void restoreMetadata(Entry entry) throws IOException {
    if (entry.saved.isDirectory()) {
      Set<Path> movedNames = order.restoreOrder(entry.hostPath, entry.names);
      for (Entry child : entry.children) {
        if (movedNames.contains(child.guestPath.getFileName())) {
          child.recordStatus(requireStatus(child.guestPath, child.relativePath));
        }
      }
    }
    FileStatus status = requireStatus(entry.guestPath, entry.relativePath);
    if (entry.attributes != null) {
      entry.attributes.restoreAttributes(entry.hostPath);
    } else if (status.mode() != entry.saved.mode()) {
      Files.setAttribute(entry.hostPath, "unix:mode", entry.saved.mode() & PERMISSION_BITS);
    }
    entry.saved.restoreModificationTime(entry.hostPath, status);
    entry.recordStatus(requireStatus(entry.guestPath, entry.relativePath));
  }

  /** A user without privileges owns the guests' files, but is subject to their permissions. */
  private static void grantAccess(Path hostPath, FileStatus status) throws IOException {
    int requiredBits = status.isDirectory() ? 0700 : status.isRegular() ? 0600 : 0;
    if ((status.mode() & requiredBits) != requiredBits) {
      Files.setAttribute(hostPath, "unix:mode", (status.mode() | requiredBits) & PERMISSION_BITS);
    }
  }

  private void deleteTree(Path hostPath) throws IOException {
    if (Files.isDirectory(hostPath, LinkOption.NOFOLLOW_LINKS)) {
      Files.setAttribute(hostPath, "unix:mode", 0700);
      for (Path name : order.listNames(hostPath)) {
        deleteTree(hostPath.resolve(name));
      }
    }
    Files.deleteIfExists(hostPath);
  }

  void closeFiles() {
    Libc.callKernel(CLOSE, rootDescriptor, 0, 0, 0);
  }
}
