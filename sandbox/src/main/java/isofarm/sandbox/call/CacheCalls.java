package isofarm.sandbox.call;

import static isofarm.sandbox.linux.OpenFlags.O_DIRECT;
import static isofarm.sandbox.linux.OpenFlags.O_WRONLY;
import static isofarm.sandbox.linux.Syscall.CLONE;
import static isofarm.sandbox.linux.Syscall.FCNTL;
import static isofarm.sandbox.linux.Syscall.FORK;
import static isofarm.sandbox.linux.Syscall.MADVISE;

import isofarm.sandbox.disk.Disk;
import isofarm.sandbox.disk.DiskFile;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.ProcFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The calls that can bypass or dirty a page whose writeback has failed. Reads are not traced, so
 * such a page is evicted as soon as a direct read of it is possible.
 */
final class CacheCalls {
  private static final int F_SETFL = 4;
  private static final int CLONE_VM = 0x100;
  private static final int MADV_DONTNEED = 4;

  private CacheCalls() {}

  static void registerHandlers(DiskCalls calls) {
    calls.addHandler(CacheCalls::controlDescriptor, FCNTL);
    calls.addHandler(CacheCalls::forkProcess, FORK, CLONE);
  }

  private static long controlDescriptor(DiskCall call) throws IOException {
    int flags = call.thread.getIntArgument(2);
    if (call.thread.getIntArgument(1) == F_SETFL && (flags & O_DIRECT) != 0) {
      prepareDirectReads(call, call.findOpenFile(0), flags);
    }
    return call.passCall();
  }

  private static long forkProcess(DiskCall call) throws IOException {
    if (call.thread.isInCall(FORK) || (call.thread.getArgument(0) & CLONE_VM) == 0) {
      call.disk.discardedPages.assumeStores();
    }
    return call.passCall();
  }

  /** {@code flags} are those of a descriptor of {@code file}. */
  static void prepareDirectReads(DiskCall call, @Nullable DiskFile file, int flags)
      throws IOException {
    if (file != null && (flags & (O_DIRECT | O_WRONLY)) == O_DIRECT) {
      call.disk.discardedPages.evictPages(file, 0, Long.MAX_VALUE);
    }
  }

  /** Observes an madvise or an fadvise that removes pages from a page table or from the cache. */
  static void dropPages(GuestThread thread) {
    Disk disk = thread.process.node.disk;
    if (disk == null || !disk.hasFailedCall()) {
      return;
    }
    try {
      if (thread.isInCall(MADVISE)) {
        disk.discardedPages.detectStores();
        return;
      }
      long start = thread.getArgument(1);
      long length = thread.getArgument(2);
      DiskFile file = disk.findOpenFile(thread.tracee.hostTid, thread.getIntArgument(0));
      if (file != null && start >= 0 && start < file.size && length >= 0) {
        disk.discardedPages.evictPages(
            file, start, length == 0 ? file.size : start + Math.min(length, file.size));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Called when the sync of {@code call} has discarded pages of {@code file}. */
  static void handleFailedWriteback(DiskCall call, DiskFile file) throws IOException {
    for (GuestProcess process : call.thread.process.node.processes) {
      int hostTid = process.threads.get(0).tracee.hostTid;
      for (ProcFiles.Mapping mapping : ProcFiles.readMappings(hostTid)) {
        if (!mapping.isShared() || !file.isMappedBy(mapping)) {
          continue;
        } else if (!mapping.isWritable()) {
          call.disk.recordProtectedMapping();
          continue;
        }
        // Only the calling thread can execute a call that clears its page table.
        if (process == call.thread.process
            && call.thread.executeCall(
                    MADVISE, mapping.start(), mapping.end() - mapping.start(), MADV_DONTNEED)
                == 0) {
          call.disk.discardedPages.watchMapping(file, hostTid, mapping);
        } else {
          call.disk.discardedPages.assumeStores(file, mapping);
        }
      }
    }
    for (GuestProcess process : call.thread.process.node.processes) {
      int hostTid = process.threads.get(0).tracee.hostTid;
      for (int descriptor : ProcFiles.listDescriptors(hostTid)) {
        int flags = ProcFiles.readDescriptorState(hostTid, descriptor).flags();
        DiskFile openFile =
            (flags & O_DIRECT) == 0 ? null : call.disk.findOpenFile(hostTid, descriptor);
        if (openFile != null && openFile.isSameFile(file)) {
          prepareDirectReads(call, openFile, flags);
        }
      }
    }
  }
}
