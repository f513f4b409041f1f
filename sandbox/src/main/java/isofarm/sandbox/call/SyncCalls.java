package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.BUSY;
import static isofarm.sandbox.linux.Errno.EBADF;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.EIO;
import static isofarm.sandbox.linux.Syscall.FDATASYNC;
import static isofarm.sandbox.linux.Syscall.FSYNC;
import static isofarm.sandbox.linux.Syscall.MSYNC;
import static isofarm.sandbox.linux.Syscall.SYNC;
import static isofarm.sandbox.linux.Syscall.SYNCFS;
import static isofarm.sandbox.linux.Syscall.SYNC_FILE_RANGE;
import static isofarm.sandbox.time.Nanos.MICROSECOND;

import isofarm.sandbox.disk.Disk;
import isofarm.sandbox.disk.DiskFault;
import isofarm.sandbox.disk.DiskFile;
import isofarm.sandbox.disk.Sync;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Output;
import isofarm.sandbox.linux.ProcFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The calls that make changes durable. They take virtual time, and never reach the kernel. */
final class SyncCalls {
  /** Starts the syncs of one call. */
  interface SyncSource {
    List<Sync> startSyncs() throws IOException;
  }

  /** Gives the result of a call whose syncs have ended. */
  interface Completion {
    long completeCall(boolean isSynced);
  }

  private static final Completion PLAIN_COMPLETION = isSynced -> isSynced ? 0 : -EIO;
  private static final long MIN_DURATION = 50 * MICROSECOND;
  private static final long MAX_DURATION = 500 * MICROSECOND;
  private static final int MS_SYNC = 4;
  private static final int SYNC_FILE_RANGE_WAITS = 1 | 4;

  private SyncCalls() {}

  static void registerHandlers(CallTable table, DiskCalls calls) {
    table.addHandler(SyncCalls::syncOtherFile, FSYNC, FDATASYNC);
    table.addHandler(SyncCalls::awaitDuration, SYNC, SYNCFS);
    calls.addHandler(SyncCalls::syncFile, FSYNC, FDATASYNC);
    calls.addHandler(SyncCalls::syncFileSystem, SYNC, SYNCFS);
    calls.addHandler(SyncCalls::syncMapping, MSYNC);
    calls.addHandler(SyncCalls::writeBackRange, SYNC_FILE_RANGE);
  }

  private static long syncOtherFile(GuestThread thread) {
    if (!thread.isRetry && thread.findFile() != null) {
      return -EINVAL;
    }
    return thread.isRetry
            || ProcFiles.hasDescriptor(thread.tracee.hostTid, thread.getIntArgument(0))
        ? awaitDuration(thread)
        : -EBADF;
  }

  private static long awaitDuration(GuestThread thread) {
    if (!thread.isRetry) {
      startDuration(thread);
    }
    return thread.isTimedOut() ? 0 : BUSY;
  }

  private static void startDuration(GuestThread thread) {
    thread.setTimeout(thread.choices.chooseValue(MIN_DURATION, MAX_DURATION));
  }

  private static long syncFile(DiskCall call) throws IOException {
    DiskFile file = call.findOpenFile(0);
    if (file == null) {
      recordOutsideSync(call);
      return call.passCall();
    }
    boolean isDataOnly = call.thread.isInCall(FDATASYNC);
    return executeSync(
        call,
        (isDataOnly ? "the fdatasync of " : "the fsync of ") + file.name,
        call.thread.getIntArgument(0),
        PLAIN_COMPLETION,
        () -> startFileSync(call, 0, 0, Long.MAX_VALUE, isDataOnly));
  }

  private static void recordOutsideSync(DiskCall call) throws IOException {
    Path link = call.findDescriptorLink(0);
    if (link != null) {
      call.disk.recordOutsideSync(link);
    }
  }

  /** The descriptor in argument {@code index} may have been closed while the call was held. */
  static List<Sync> startFileSync(
      DiskCall call, int index, long start, long end, boolean isDataOnly) throws IOException {
    DiskFile file = call.findOpenFile(index);
    return file == null ? List.of() : List.of(call.disk.startSync(file, start, end, isDataOnly));
  }

  /** Any file could be on the file system of the data directory. */
  private static long syncFileSystem(DiskCall call) throws IOException {
    return executeSync(
        call,
        "the sync of the file system",
        -1,
        PLAIN_COMPLETION,
        () -> List.of(call.disk.startSync()));
  }

  private static long syncMapping(DiskCall call) throws IOException {
    long result = call.executeCall();
    if (result != 0 || (call.thread.getIntArgument(2) & MS_SYNC) == 0) {
      return result;
    }
    long start = call.thread.getArgument(0);
    long end = start + call.thread.getArgument(1);
    List<ProcFiles.Mapping> shared = call.listSharedMappings(start, end);
    for (ProcFiles.Mapping mapping : shared) {
      call.disk.recordOutsideSync(mapping);
    }
    List<ProcFiles.Mapping> mappings = shared.stream().filter(call.disk::containsMapping).toList();
    if (mappings.isEmpty()) {
      return result;
    }
    return executeSync(
        call,
        "the msync of " + call.disk.formatName(Path.of(mappings.get(0).path())),
        -1,
        PLAIN_COMPLETION,
        () -> startMappingSyncs(call.disk, mappings, start, end));
  }

  private static List<Sync> startMappingSyncs(
      Disk disk, List<ProcFiles.Mapping> mappings, long start, long end) throws IOException {
    List<Sync> syncs = new ArrayList<>();
    for (ProcFiles.Mapping mapping : mappings) {
      DiskFile file = disk.findMappedFile(mapping);
      long distance = mapping.offset() - mapping.start();
      if (file != null) {
        syncs.add(
            disk.startSync(
                file,
                Math.max(start, mapping.start()) + distance,
                Math.min(end, mapping.end()) + distance,
                /* isDataOnly= */ true));
      }
    }
    return syncs;
  }

  private static long writeBackRange(DiskCall call) throws IOException {
    long result = call.executeCall();
    long start = call.thread.getArgument(1);
    long length = call.thread.getArgument(2);
    if (result == 0 && (call.thread.getIntArgument(3) & SYNC_FILE_RANGE_WAITS) != 0) {
      if (call.findOpenFile(0) == null) {
        recordOutsideSync(call);
      }
      startFileSync(call, 0, start, length == 0 ? Long.MAX_VALUE : start + length, true)
          .forEach(Sync::finishWriteback);
    }
    return result;
  }

  /**
   * Ends the call by {@code completion} once the syncs of {@code source} have ended.
   *
   * @param descriptor the one through which the call syncs; -1 for none
   */
  static long executeSync(
      DiskCall call, String description, int descriptor, Completion completion, SyncSource source)
      throws IOException {
    return call.holdCall(
        DiskFault.Kind.HOLD_SYNC,
        description,
        () -> {
          List<Sync> syncs = source.startSyncs();
          startDuration(call.thread);
          call.recordOutput(0, Output.SYNC, description);
          return awaitSyncs(
              call,
              () ->
                  call.recordOutput(
                      completion.completeCall(finishSyncs(call, description, descriptor, syncs)),
                      Output.OTHER,
                      description));
        });
  }

  private static long awaitSyncs(DiskCall call, DiskCall.Continuation rest) throws IOException {
    return call.thread.isTimedOut()
        ? rest.continueCall()
        : call.suspendCall(() -> awaitSyncs(call, rest));
  }

  /** Returns false if a sync has failed. */
  private static boolean finishSyncs(
      DiskCall call, String description, int descriptor, List<Sync> syncs) throws IOException {
    long owner = call.getOwner(descriptor);
    for (Sync sync : syncs) {
      if (sync.canFail()
          && (sync.takeWritebackError(owner)
              || call.failsCall(DiskFault.Kind.SYNC_ERROR, description, "EIO"))) {
        return false;
      } else if (sync.canFail()
          && call.failsCall(DiskFault.Kind.WRITEBACK_ERROR, description, "EIO")) {
        DiskFault fault = Objects.requireNonNull(call.disk.getFault());
        call.disk.discardedPages.detectStores();
        sync.discardWrites(owner).forEach(write -> fault.reportEffect("discarded " + write));
        CacheCalls.handleFailedWriteback(call, Objects.requireNonNull(sync.getFile()));
        return false;
      }
      sync.finishSync();
    }
    return true;
  }
}
