package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.BUSY;
import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;

import isofarm.sandbox.disk.Disk;
import isofarm.sandbox.disk.DiskFault;
import isofarm.sandbox.disk.DiskFile;
import isofarm.sandbox.disk.KernelCall;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Output;
import isofarm.sandbox.linux.ProcFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A pending call of a node with a {@link Disk}. */
final class DiskCall implements KernelCall {
  /** The rest of a call. It returns what a {@link CallHandler} does. */
  interface Continuation {
    long continueCall() throws IOException;
  }

  /** Decides a call of a node with a disk. */
  interface Handler {
    long handleCall(DiskCall call) throws IOException;
  }

  final GuestThread thread;
  final Disk disk;
  private final CallHandler defaultHandler;
  private @Nullable Continuation continuation;

  DiskCall(GuestThread thread, Disk disk, CallHandler defaultHandler) {
    this.thread = thread;
    this.disk = disk;
    this.defaultHandler = defaultHandler;
  }

  /** Treats the call as on a node without a disk. */
  long passCall() {
    return defaultHandler.handleCall(thread);
  }

  @Override
  public long executeCall() {
    long result = passCall();
    return result == PASS_THROUGH ? thread.executeCall() : result;
  }

  /** Lets the thread wait, without interruption by signals, and run {@code rest} when it wakes. */
  long suspendCall(Continuation rest) {
    continuation = rest;
    return BUSY;
  }

  boolean isSuspended() {
    return continuation != null;
  }

  long resumeCall() throws IOException {
    Continuation rest = Objects.requireNonNull(continuation);
    continuation = null;
    return rest.continueCall();
  }

  /** Runs {@code rest} at once, or after the end of a fault of {@code kind} that holds the call. */
  long holdCall(DiskFault.Kind kind, String description, Continuation rest) throws IOException {
    DiskFault fault = disk.countCall(kind);
    if (fault != null) {
      fault.reportEffect("held " + description);
    }
    return awaitRelease(fault, rest);
  }

  private long awaitRelease(@Nullable DiskFault fault, Continuation rest) throws IOException {
    if (fault == null || fault != disk.getFault()) {
      return rest.continueCall();
    }
    fault.heldThreads.addTask(thread);
    return suspendCall(() -> awaitRelease(fault, rest));
  }

  /** Counts the call for a fault of {@code kind}, and returns whether it must fail. */
  boolean failsCall(DiskFault.Kind kind, String description, String errorName) {
    DiskFault fault = disk.countCall(kind);
    if (fault != null) {
      fault.reportEffect("failed " + description + " with " + errorName);
    }
    return fault != null;
  }

  /** Counts the call for a deferred kill if {@code result} is no error, and returns that. */
  long recordOutput(long result, Output output, String description) {
    if (result >= 0 && thread.process.node.recordOutput(output)) {
      disk.reportKill(
          (output == Output.SYNC ? "occurred during " : "occurred after ") + description);
    }
    return result;
  }

  /** Returns the file of the descriptor in argument {@code index}, if that is on the disk. */
  @Nullable DiskFile findOpenFile(int index) throws IOException {
    int descriptor = thread.getIntArgument(index);
    return thread.process.descriptors.findFile(descriptor) == null
        ? disk.findOpenFile(thread.tracee.hostTid, descriptor)
        : null;
  }

  /**
   * Returns the link in /proc of the descriptor in argument {@code index}, unless it is virtual.
   */
  @Nullable Path findDescriptorLink(int index) {
    int descriptor = thread.getIntArgument(index);
    return thread.process.descriptors.findFile(descriptor) == null
        ? ProcFiles.getPath(thread.tracee.hostTid, "fd/" + descriptor)
        : null;
  }

  /** Returns the shared mappings of files on the disk that overlap the range of addresses. */
  List<ProcFiles.Mapping> listMappings(long start, long end) {
    return listSharedMappings(start, end).stream().filter(disk::containsMapping).toList();
  }

  List<ProcFiles.Mapping> listSharedMappings(long start, long end) {
    return ProcFiles.readMappings(thread.tracee.hostTid).stream()
        .filter(each -> each.isShared() && each.start() < end && each.end() > start)
        .toList();
  }

  /** Returns the file on the disk that {@code argument} names, following symbolic links. */
  @Nullable DiskFile findFile(PathArgument argument) throws IOException {
    int descriptor = argument.findDescriptor(thread);
    return descriptor >= 0
        ? disk.findOpenFile(thread.tracee.hostTid, descriptor)
        : disk.findFile(argument.resolvePath(thread, /* followsLink= */ true));
  }

  /** Returns what identifies {@code descriptor} as a receiver of writeback errors. */
  long getOwner(int descriptor) {
    return (long) thread.process.pid << Integer.SIZE | Integer.toUnsignedLong(descriptor);
  }
}
