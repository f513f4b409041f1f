package isofarm.sandbox.snapshot;

import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.file.WatchFile;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.namespace.InitProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The state of a whole instance. All methods run on its tracer thread. After an exception, the
 * instance must be closed.
 */
public final class Snapshot {
  /** The templates have the highest ids of the namespace, two for each process. */
  private static final int RESERVED_PID_COUNT = 2048;

  private final Machine machine;
  private final PageStore store = new PageStore();
  private final FileTreeImage files;
  private final List<ProcessImage> processes = new ArrayList<>();
  private final List<SegmentImage> segments = new ArrayList<>();
  private final Map<WatchFile, WatchImage> watches = new LinkedHashMap<>();
  private final HeapImage heap;
  private final int lastPid;
  private final int layerCount;
  private final long byteCount;
  private boolean hasTemplates = true;

  /**
   * Saves the instance, which can continue afterwards.
   *
   * @param root the object from which all Java state of the instance is reachable
   * @param cleanups receives what must run when the instance is closed
   */
  public Snapshot(Machine machine, Object root, Consumer<Runnable> cleanups) throws IOException {
    this.machine = machine;
    InitProcess init = machine.init;
    cleanups.accept(store::releasePages);
    files = new FileTreeImage(init, store);
    cleanups.accept(files::closeFiles);
    requireNoSemaphores();
    layerCount = init.overlays.getLayerCount();
    lastPid = init.ids.readLastPid();
    // Files.readString reads one byte first, and a sysctl gives nothing after offset 0.
    init.ids.setLastPid(
        Integer.parseInt(Files.readAllLines(Path.of("/proc/sys/kernel/pid_max")).get(0))
            - RESERVED_PID_COUNT);
    for (GuestProcess process : machine.processes.getProcesses()) {
      processes.add(new ProcessImage(process));
    }
    init.ids.setLastPid(lastPid);
    SnapshotParts parts = new SnapshotParts(machine, store, files);
    processes.forEach(process -> process.descriptors.forEach(parts::addDescriptor));
    for (ProcessImage process : processes) {
      process.prepareTemplate(parts);
    }
    machine.ipcObjects.segments.forEach(
        (id, segment) -> segments.add(SegmentImage.saveSegment(init, store, id, segment)));
    for (WatchFile file : machine.watchFiles) {
      watches.put(file, new WatchImage(file, init));
    }
    files.saveFiles();
    // A watch reports the supervisor's reads too.
    machine.watchFiles.forEach(WatchFile::discardEvents);
    machine.lockListener = this::releaseDescriptions;
    heap = new HeapImage(root);
    byteCount =
        store.getByteCount() + processes.stream().mapToLong(ProcessImage::measureBytes).sum();
  }

  /**
   * A description that a template shares would keep its lock after a kill, so the snapshot ends.
   */
  private void releaseDescriptions(long inode) {
    if (hasTemplates
        && processes.stream().anyMatch(process -> process.inheritsDescription(inode))) {
      hasTemplates = false;
      processes.forEach(ProcessImage::killTemplate);
    }
  }

  private void requireNoSemaphores() {
    if (machine.ipcObjects.hasSemaphores) {
      throw new SnapshotException("the target uses System V semaphores");
    }
  }

  /** Returns the memory that the snapshot occupies. */
  public long getByteCount() {
    return byteCount;
  }

  /** Requires that the instance has no process. */
  public void restoreInstance() throws IOException {
    InitProcess init = machine.init;
    requireNoSemaphores();
    if (!hasTemplates) {
      throw new SnapshotException(
          "the target locked a file through a deleted, shared or read-only descriptor");
    } else if (init.overlays.getLayerCount() != layerCount) {
      throw new SnapshotException(
          "the target changed a file outside its data directory, its working directory and /tmp");
    }
    SegmentImage.removeSegments(machine);
    Map<Long, Long> newInodes = files.restoreFiles(machine.mappedInodes);
    restoreObjects();
    machine.nodes.stream()
        .map(node -> node.disk)
        .filter(Objects::nonNull)
        .forEach(disk -> disk.renumberInodes(files.device, newInodes));
    newInodes.forEach(
        (oldInode, newInode) ->
            machine.inodeNumbers.replaceInode(files.device, oldInode, newInode));
    for (SegmentImage segment : segments) {
      segment.restoreSegment(init);
    }
    for (ProcessImage process : processes) {
      process.restoreProcess(init.ids);
    }
    init.ids.setLastPid(lastPid);
    watches.values().forEach(watch -> watch.restoreWatches(init));
  }

  /**
   * The restored fields name descriptors and mappings that have ended. A close after a failure must
   * not use them.
   */
  private void restoreObjects() throws IOException {
    heap.restoreObjects();
    machine.watchFiles.clear();
    List<GuestThread> threads =
        machine.processes.getProcesses().stream()
            .flatMap(process -> process.threads.stream())
            .toList();
    threads.forEach(GuestThread::forgetStateMapping);
    for (GuestThread thread : threads) {
      thread.remapStateFile();
    }
    for (WatchFile file : watches.keySet()) {
      file.openHostInstance();
      machine.watchFiles.add(file);
    }
  }
}
