package isofarm.target.disk;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.target.NodeDisk;
import isofarm.target.syscall.CallHandler;
import isofarm.target.syscall.Notification;
import isofarm.target.syscall.SystemCall;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** Follows the writes and syncs of one node in its data directory. Thread-safe. */
public final class Disk implements CallHandler, NodeDisk {
  public static final Set<SystemCall> WRITE_CALLS =
      Set.of(
          SystemCall.WRITE,
          SystemCall.PWRITE64,
          SystemCall.WRITEV,
          SystemCall.PWRITEV,
          SystemCall.PWRITEV2,
          SystemCall.FTRUNCATE,
          SystemCall.FALLOCATE,
          SystemCall.SENDFILE,
          SystemCall.SPLICE,
          SystemCall.COPY_FILE_RANGE);
  public static final Set<SystemCall> SYNC_CALLS = Set.of(SystemCall.FSYNC, SystemCall.FDATASYNC);

  private static final int MS_SYNC = 4;
  private static final int PROT_WRITE = 2;
  private static final int MAP_ANONYMOUS = 0x20;
  private static final int MAP_SYNC = 0x80000;

  private final Path directory;
  private final boolean canLosePower;
  private final UndoLog undoLog = new UndoLog();
  private final MetadataLog metadataLog;
  private final Queue<Notification> heldCalls = new ArrayDeque<>();

  /** Empty without a hold. */
  private Set<SystemCall> callsToHold = Set.of();

  private int remainingPassCount;
  private int remainingHoldCount;
  private long writeCount;
  private boolean hasMappedFile;
  private boolean hasReadOnlyMapping;
  private boolean defersRefusal;
  private @Nullable InvalidInputException refusal;

  /** {@code directory} has no symbolic link. Only with {@code canLosePower} is an undo log kept. */
  public Disk(Path directory, boolean canLosePower) {
    this.directory = directory;
    this.canLosePower = canLosePower;
    metadataLog = new MetadataLog(directory);
  }

  @Override
  public Set<SystemCall> getCalls() {
    Set<SystemCall> calls = EnumSet.copyOf(WRITE_CALLS);
    calls.addAll(SYNC_CALLS);
    if (canLosePower) {
      calls.addAll(Set.of(SystemCall.SYNC, SystemCall.SYNCFS, SystemCall.MSYNC));
      calls.addAll(Set.of(SystemCall.IO_SUBMIT, SystemCall.IO_URING_SETUP));
      calls.add(SystemCall.MMAP);
      calls.addAll(MetadataCalls.PATH_CALLS);
    }
    return calls;
  }

  @Override
  public synchronized void handleCall(Notification call) throws IOException {
    switch (call.getCall()) {
      case SYNC, SYNCFS -> markDurable();
      case MMAP -> recordMapping(call);
      case IO_SUBMIT, IO_URING_SETUP -> refuseCall(call);
      case MSYNC -> {
        // Without MS_SYNC the call does nothing; stack unwinders test addresses with it.
        if ((call.getArgument(2) & MS_SYNC) != 0) {
          refuseCall(call);
        }
      }
      default -> {
        if (MetadataCalls.PATH_CALLS.contains(call.getCall())) {
          MetadataCalls.recordCall(call, metadataLog);
        } else if (isInDirectory(call)) {
          if (holdCall(call)) {
            return;
          }
          countWrite(call);
          recordCall(call);
        } else if (SYNC_CALLS.contains(call.getCall()) || (canLosePower && isOnSameDevice(call))) {
          // The file may have another name in the directory, or get one later.
          recordCall(call);
        }
      }
    }
    call.continueCall();
  }

  /** Refuses a call that this class cannot follow only at a power loss, which may never come. */
  public synchronized void deferRefusal() {
    defersRefusal = true;
  }

  /** Returns whether a file in the directory has had a shared, writable mapping. */
  public synchronized boolean hasMappedFile() {
    return hasMappedFile;
  }

  /**
   * Returns a checksum of the files in the directory, or 0 if none has had a shared, read-only
   * mapping. It detects stores after mprotect, which is not intercepted.
   */
  public long computeMappedDataChecksum() {
    synchronized (this) {
      if (!hasReadOnlyMapping) {
        return 0;
      }
    }
    CRC32 checksum = new CRC32();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        Files.copy(file, new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
      }
    } catch (IOException | UncheckedIOException e) {
      // The node has deleted or renamed a file during the traversal.
      return -1;
    }
    return checksum.getValue() + 1;
  }

  private void refuseCall(Notification call) {
    refusal = createRefusal(call);
    if (!defersRefusal) {
      throw refusal;
    }
  }

  private static InvalidInputException createRefusal(Notification call) {
    return new InvalidInputException(
        "faults: without the sandbox, power-loss cannot follow the writes of a target that calls %s(2); configure it to use write(2) and fsync(2), or use the fault kill"
            .formatted(call.getCall().name().toLowerCase(Locale.ROOT)));
  }

  private static int getDescriptor(Notification call) {
    return (int)
        call.getArgument(
            switch (call.getCall()) {
              case SPLICE, COPY_FILE_RANGE -> 2;
              case MMAP -> 4;
              default -> 0;
            });
  }

  private static Path getDescriptorPath(Notification call) {
    return call.getProcessFile("fd/" + getDescriptor(call));
  }

  private boolean isInDirectory(Notification call) throws IOException {
    try {
      return Files.readSymbolicLink(getDescriptorPath(call)).startsWith(directory);
    } catch (NoSuchFileException e) {
      // The descriptor is closed, so the call fails with EBADF.
      return false;
    }
  }

  private boolean isOnSameDevice(Notification call) throws IOException {
    try {
      return Files.getAttribute(getDescriptorPath(call), "unix:dev")
          .equals(Files.getAttribute(directory, "unix:dev"));
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private void countWrite(Notification call) {
    writeCount += WRITE_CALLS.contains(call.getCall()) ? 1 : 0;
  }

  private boolean holdCall(Notification call) {
    if (!callsToHold.contains(call.getCall()) || remainingHoldCount == 0) {
      return false;
    } else if (remainingPassCount > 0) {
      remainingPassCount--;
      return false;
    }
    remainingHoldCount--;
    return heldCalls.add(call);
  }

  private void recordCall(Notification call) throws IOException {
    boolean isWrite = WRITE_CALLS.contains(call.getCall());

    try {
      if (canLosePower && isWrite) {
        recordWrite(call);
      } else if (canLosePower) {
        metadataLog.commitChanges();
        undoLog.recordSync(getDescriptorPath(call));
      }
    } catch (IOException e) {
      // A call changes nothing if its thread was killed or its descriptor was closed meanwhile.
      if (call.isPending() && isInDirectory(call)) {
        throw e;
      }
    }
  }

  private void recordWrite(Notification call) throws IOException {
    FileWrite write = FileWrite.decodeCall(call, getDescriptor(call));
    // A hole that fallocate punches is a deletion.
    if (write.isWriteThrough() || call.getCall() == SystemCall.FALLOCATE) {
      metadataLog.commitChanges();
    }
    metadataLog.recordWrite(getDescriptorPath(call));
    undoLog.recordWrite(getDescriptorPath(call), write);
    if (call.getCall() == SystemCall.FTRUNCATE) {
      MetadataCalls.recordCall(call, metadataLog);
    }
  }

  private void recordMapping(Notification call) throws IOException {
    long flags = call.getArgument(3);
    if ((flags & MAP_ANONYMOUS) == 0 && isInDirectory(call)) {
      if ((call.getArgument(2) & PROT_WRITE) == 0) {
        hasReadOnlyMapping = true;
      } else {
        hasMappedFile = true;
        undoLog.recordMapping(getDescriptorPath(call), (flags & MAP_SYNC) != 0);
      }
    }
  }

  /**
   * Lets {@code passCount} further {@code calls} pass, and then holds {@code holdCount} of them,
   * before they take effect.
   */
  public synchronized void beginHold(Set<SystemCall> calls, int passCount, int holdCount) {
    callsToHold = calls;
    remainingPassCount = passCount;
    remainingHoldCount = holdCount;
  }

  /** Lets the held calls continue, in the order of their arrival. */
  @Override
  public synchronized void endHold() {
    callsToHold = Set.of();
    for (Notification call = heldCalls.poll(); call != null; call = heldCalls.poll()) {
      try {
        if (call.isPending()) {
          countWrite(call);
          recordCall(call);
        } else {
          // A kill has ended the hold. The state at the held call is what its recovery should meet.
          metadataLog.commitChanges();
        }
      } catch (IOException e) {
        throw new InconclusiveException("cannot follow a write in " + directory + ": " + e, e);
      } finally {
        call.continueCall();
      }
    }
  }

  /** Returns whether a hold has begun, which may still be waiting for its first call. */
  @Override
  public synchronized boolean hasHold() {
    return !callsToHold.isEmpty();
  }

  @Override
  public void holdWrites(int passCount, int holdCount) {
    beginHold(WRITE_CALLS, passCount, holdCount);
  }

  @Override
  public void holdSyncs(int passCount, int holdCount) {
    beginHold(SYNC_CALLS, passCount, holdCount);
  }

  public synchronized boolean holdsThread(long threadId) {
    return heldCalls.stream().anyMatch(call -> call.getThreadId() == threadId);
  }

  public synchronized long getWriteCount() {
    return writeCount;
  }

  /** Makes all that was written so far survive a power loss, as the kernel's writeback would. */
  public synchronized void markDurable() {
    try {
      metadataLog.commitChanges();
      undoLog.recordSyncOfAllFiles();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Closes the files of the undo log. Requires that the node has no process. */
  public synchronized void closeFiles() {
    undoLog.forgetMappings();
    markDurable();
    undoLog.forgetWriteThroughFiles();
  }

  /** Reverts each file to its last sync. Requires that the node has no process. */
  public synchronized void dropUnsyncedData() throws IOException {
    if (refusal != null) {
      throw refusal;
    } else if (undoLog.listUnsyncedFiles(directory).isEmpty()) {
      metadataLog.revertChanges();
    } else {
      // A restored log would hide that it was truncated or replaced before this content was synced.
      metadataLog.commitChanges();
    }
    undoLog.revertFiles(directory);
  }
}
