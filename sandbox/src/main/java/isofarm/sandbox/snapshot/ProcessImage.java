package isofarm.sandbox.snapshot;

import static isofarm.sandbox.linux.Signals.SIGCHLD;
import static isofarm.sandbox.linux.Signals.SIGKILL;
import static isofarm.sandbox.linux.Syscall.CLONE;
import static isofarm.sandbox.linux.Syscall.FORK;
import static isofarm.sandbox.linux.Syscall.GETPPID;
import static isofarm.sandbox.linux.Syscall.KILL;
import static isofarm.sandbox.linux.Syscall.RT_SIGQUEUEINFO;
import static isofarm.sandbox.linux.Syscall.SETPGID;
import static isofarm.sandbox.linux.Syscall.SETSID;
import static isofarm.sandbox.linux.Syscall.WAIT4;
import static isofarm.sandbox.linux.Syscall.WAITID;
import static isofarm.sandbox.snapshot.InjectedCalls.requireCall;

import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.FileStatus;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.ThreadContext;
import isofarm.sandbox.linux.Tracee;
import isofarm.sandbox.namespace.NamespaceIds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One process: its template, and the state that a fork of that lacks. */
final class ProcessImage {
  private static final long CLONE_VM = 0x100;
  private static final long CLONE_PARENT = 0x8000;

  /** CLONE_VM, FS, FILES, SIGHAND, THREAD and SYSVSEM. */
  private static final long THREAD_FLAGS = 0x50f00;

  private static final int WAIT_ALL = 0x40000000;

  /** WNOHANG, WEXITED and WNOWAIT. */
  private static final int PEEK_OPTIONS = 0x1000005;

  final List<DescriptorImage> descriptors;
  private final GuestProcess process;
  private final List<ThreadImage> threads = new ArrayList<>();
  private final List<ByteBuffer> pendingSignals;
  private final MappingImage mappings;
  private final Tracee template;

  /** The namespace must allocate the next two ids from a range that no guest uses. */
  ProcessImage(GuestProcess process) throws IOException {
    this.process = process;
    Tracee leader = process.threads.get(0).tracee;
    if (process.threads.get(0).tid != process.pid
        || process.vforkParent != null
        || process.threads.stream().anyMatch(thread -> thread.isInVfork)) {
      throw new SnapshotException(
          "process " + process.pid + " is in a vfork, or its first thread has exited");
    }
    process.threads.forEach(thread -> threads.add(new ThreadImage(thread)));
    if (InjectedCalls.attemptCall(leader, WAITID, 0, 0, SharedPage.SCRATCH_ADDRESS, PEEK_OPTIONS, 0)
            == 0
        && leader.memory.readInt(SharedPage.SCRATCH_ADDRESS + 16 /* si_pid */) != 0) {
      throw new SnapshotException("process " + process.pid + " has a zombie child");
    }
    pendingSignals = ThreadContext.listPendingSignals(leader, true);
    descriptors = DescriptorImage.listDescriptors(process);
    mappings = new MappingImage(process.hostPid);
    mappings.setForkAdvice(leader, false);
    template = forkTemplate(leader);
    mappings.setForkAdvice(leader, true);
    threads.forEach(ThreadImage::applyContext);
  }

  /**
   * Forks twice, so that the template is a child of init. The intermediate process sends no signal
   * at its end.
   */
  private static Tracee forkTemplate(Tracee leader) {
    long intermediatePid = requireCall(leader, CLONE, CLONE_VM, 0, 0, 0);
    Tracee intermediate = leader.takeChild();
    requireCall(intermediate, FORK);
    Tracee template = intermediate.takeChild();
    Libc.callKernel(KILL, intermediate.hostTid, SIGKILL, 0, 0);
    intermediate.reapThread();
    requireCall(leader, WAIT4, intermediatePid, 0, WAIT_ALL, 0);
    if (requireCall(template, GETPPID) != 1) {
      throw new SnapshotException("the target has a subreaper");
    }
    // An id stays allocated while it names a session or a process group.
    requireCall(template, SETSID);
    return template;
  }

  /** Requires that {@code parts} has the descriptors of all processes. */
  void prepareTemplate(SnapshotParts parts) throws IOException {
    for (DescriptorImage descriptor : descriptors) {
      descriptor.prepareTemplate(
          template, parts.listDescriptors(descriptor.status.inode()), parts.files, parts.store);
    }
    mappings.prepareTemplate(template, parts);
    FileStatus.findStatus(ProcFiles.getPath(template.hostTid, "cwd"))
        .filter(directory -> directory.device() == parts.files.device)
        .ifPresent(directory -> parts.files.pinnedInodes.add(directory.inode()));
  }

  /** Requires that the process's Java objects, files and segments have been restored. */
  void restoreProcess(NamespaceIds ids) throws IOException {
    ThreadImage first = threads.get(0);
    Tracee leader = first.thread.tracee;
    ids.setLastPid(process.pid - 1);
    first.cloneThread(template, CLONE_PARENT | SIGCHLD, first);
    process.hostPid = leader.hostTid;
    process.isRestored = true;
    process.invalidateMappings();
    if (process.sessionId == process.pid) {
      requireCall(leader, SETSID);
    } else if (process.groupId == process.pid) {
      requireCall(leader, SETPGID, 0, 0);
    }
    first.thread.disablePrivateFutexHash();
    mappings.restoreMappings(template, leader);
    for (DescriptorImage descriptor : descriptors) {
      descriptor.restoreDescriptor(template, leader);
    }
    descriptors.forEach(descriptor -> descriptor.restoreLocks(leader));
    for (int index = 1; index < threads.size(); index++) {
      int previousTid = threads.get(index).thread.tid - 1;
      if (threads.get(index - 1).thread.tid != previousTid) {
        ids.setLastPid(previousTid);
      }
      threads.get(index).cloneThread(leader, THREAD_FLAGS, first);
    }
    for (ByteBuffer signal : pendingSignals) {
      requireCall(
          leader,
          RT_SIGQUEUEINFO,
          process.pid,
          signal.getInt(0),
          InjectedCalls.putBytes(leader, Libc.getBytes(signal)));
    }
    threads.forEach(ThreadImage::applyContext);
  }

  /**
   * Returns the template's private memory, which it shares with the running process until that
   * writes to it.
   */
  long measureBytes() {
    return 1024
        * Long.parseLong(
            ProcFiles.readStatusField(template.hostTid, "RssAnon").replace("kB", "").strip());
  }

  boolean inheritsDescription(long inode) {
    return descriptors.stream()
        .anyMatch(descriptor -> descriptor.isInherited() && descriptor.status.inode() == inode);
  }

  void killTemplate() {
    Libc.callKernel(KILL, template.hostTid, SIGKILL, 0, 0);
    template.reapThread();
  }
}
