package isofarm.sandbox.guest;

import static isofarm.sandbox.linux.Signals.SIGKILL;
import static isofarm.sandbox.linux.Syscall.KILL;

import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Signals;
import isofarm.sandbox.linux.Tracee;
import isofarm.sandbox.linux.WaitStatus;
import isofarm.sandbox.schedule.Choices;
import isofarm.sandbox.schedule.Scheduler;
import isofarm.sandbox.schedule.WaitQueue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Creates and reaps the threads and processes of an instance. */
public final class ProcessTable {
  /**
   * Threads whose call the kernel has refused because of a file lock or a System V semaphore. They
   * try again after anything that may have released one.
   */
  public final WaitQueue lockWaiters = new WaitQueue();

  private final Scheduler scheduler;
  private final FutexTable futexes;
  private final Map<Integer, GuestThread> threadsByTid = new HashMap<>();
  private final Map<Integer, GuestProcess> processesByPid = new TreeMap<>();

  ProcessTable(Scheduler scheduler, FutexTable futexes) {
    this.scheduler = scheduler;
    this.futexes = futexes;
  }

  public @Nullable GuestThread findThread(int tid) {
    return threadsByTid.get(tid);
  }

  public @Nullable GuestProcess findProcess(int pid) {
    return processesByPid.get(pid);
  }

  /** Returns a copy, ordered by PID. */
  public List<GuestProcess> getProcesses() {
    return List.copyOf(processesByPid.values());
  }

  /** Adds the first process of a start of {@code node}. */
  public GuestThread addFirstProcess(GuestNode node, Tracee tracee) {
    node.exitCode = OptionalInt.empty();
    node.faultSignal = 0;
    int pid = ProcFiles.readGuestTid(tracee.hostTid);
    long key = Choices.combineKeys(node.number, node.startCount++);
    return addThread(addProcess(node, tracee, pid, null), tracee, pid, key);
  }

  /** Adds the thread or process that the last call of {@code parent} has created. */
  public GuestThread addChild(GuestThread parent, boolean isThread) {
    Tracee tracee = parent.tracee.takeChild();
    int tid = ProcFiles.readGuestTid(tracee.hostTid);
    GuestProcess process =
        isThread ? parent.process : addProcess(parent.process.node, tracee, tid, parent.process);
    GuestThread child = addThread(process, tracee, tid, parent.createChildKey());
    child.affinityMask = parent.affinityMask;
    return child;
  }

  private GuestProcess addProcess(
      GuestNode node, Tracee tracee, int pid, @Nullable GuestProcess parent) {
    GuestProcess process = new GuestProcess(node, tracee.hostTid, pid, parent);
    node.processes.add(process);
    processesByPid.put(pid, process);
    return process;
  }

  private GuestThread addThread(GuestProcess process, Tracee tracee, int tid, long key) {
    GuestThread thread = new GuestThread(process, tracee, tid, key);
    process.threads.add(thread);
    threadsByTid.put(tid, thread);
    thread.wakeTask();
    return thread;
  }

  /** Executes the pending exit call of a thread that is not the last of its process. */
  public void exitThread(GuestThread thread) {
    removeThread(thread);
    if (thread.tid == thread.process.pid) {
      thread.tracee.exitAsZombie();
      thread.process.exitedLeader = thread.tracee;
    } else {
      thread.tracee.reapThread();
    }
    futexes.wakeChangedWaiters();
  }

  public void killProcess(GuestProcess process) {
    if (!process.threads.isEmpty()) {
      Libc.callKernel(KILL, process.hostPid, SIGKILL, 0, 0);
      reapProcess(process);
    }
  }

  /** Waits for a process that is exiting, and returns its wait status. */
  public int reapProcess(GuestProcess process) {
    int status = 0;
    // The kernel reports the exit of the first thread only after all others.
    while (!process.threads.isEmpty()) {
      GuestThread thread = process.threads.get(process.threads.size() - 1);
      removeThread(thread);
      status = thread.tracee.reapThread();
    }
    if (process.exitedLeader != null) {
      status = process.exitedLeader.reapThread();
    }
    process.node.processes.remove(process);
    processesByPid.remove(process.pid);
    if (Signals.isMemoryFault(WaitStatus.getTerminationSignal(status))) {
      process.node.faultSignal = WaitStatus.getTerminationSignal(status);
    }
    releaseResources(process);
    notifyRelatives(process, status);
    return status;
  }

  private void removeThread(GuestThread thread) {
    scheduler.removeTask(thread);
    futexes.removeWaiter(thread);
    thread.deleteStateFile();
    thread.process.threads.remove(thread);
    threadsByTid.remove(thread.tid);
  }

  private void releaseResources(GuestProcess process) {
    process.descriptors.closeFiles(false);
    process.alarmTimer.disarmTimer();
    process.deleteTimers();
    process.releaseVforkParent();
    futexes.wakeChangedWaiters();
    lockWaiters.wakeTasks();
  }

  private void notifyRelatives(GuestProcess process, int status) {
    GuestProcess parent = process.parent;
    if (parent == null) {
      process.node.exitCode = OptionalInt.of(WaitStatus.getExitCode(status));
    } else if (!parent.threads.isEmpty()) {
      parent.childWaiters.wakeTasks();
      parent.signals.recordChildExit(process, status);
    }
    for (GuestProcess child : List.copyOf(process.node.processes)) {
      if (child.parent == process && child.parentDeathSignal != 0) {
        sendSignal(child, child.parentDeathSignal);
      }
    }
  }

  /** Sends any signal that does not stop the process. */
  public void sendSignal(GuestProcess process, int signal) {
    if (signal == SIGKILL) {
      killProcess(process);
    } else if (!process.threads.isEmpty()) {
      process.signals.sendSignal(signal);
    }
  }
}
