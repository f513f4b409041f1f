package isofarm.sandbox.guest;

import static isofarm.sandbox.linux.Signals.SIGALRM;

import isofarm.sandbox.file.DescriptorTable;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Tracee;
import isofarm.sandbox.schedule.WaitQueue;
import isofarm.sandbox.time.IntervalTimer;
import isofarm.sandbox.time.NodeClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The emulated state of one thread group. */
public final class GuestProcess {
  public final GuestNode node;

  /** Changes when a snapshot is restored. */
  public int hostPid;

  /** The PID in the instance's namespace. */
  public final int pid;

  /** Null for the first process of a node. */
  public final @Nullable GuestProcess parent;

  /** The threads that have not exited, the oldest first. */
  public final List<GuestThread> threads = new ArrayList<>();

  public final DescriptorTable descriptors;
  public final ProcessSignals signals;

  /** Notified when a child exits. */
  public final WaitQueue childWaiters = new WaitQueue();

  /** ITIMER_REAL. */
  public final IntervalTimer alarmTimer;

  /** The timers of timer_create, by id. */
  public final Map<Integer, IntervalTimer> timers = new TreeMap<>();

  /** The signals of those {@link #timers} that have one, by id. */
  public final Map<Integer, TimerSignal> timerSignals = new TreeMap<>();

  /** The sum of {@link GuestThread#cpuTime}, with that of the threads that have exited. */
  public long cpuTime;

  /** The byte that each breakpoint has replaced, by address. */
  public final Map<Long, Integer> breakpoints = new HashMap<>();

  /** The first byte of each instruction that is emulated, by address. */
  public final Map<Long, Integer> patchedInstructions = new HashMap<>();

  /** The addresses in the debug registers of every thread. */
  public final List<Long> hardwareBreakpoints = new ArrayList<>();

  /** Increases when the process maps code from a file. */
  public int codeVersion;

  /**
   * The kernel's parent of a restored process is init, so the supervisor emulates its relation to
   * {@link #parent}.
   */
  public boolean isRestored;

  /** The wait status of each restored child that has exited and has not been waited for. */
  public final Map<GuestProcess, Integer> exitedChildren =
      new TreeMap<>(Comparator.comparingInt(child -> child.pid));

  /** Whether the program is written in Go. */
  public boolean hasGoroutines;

  /** Whether the program is a JVM whose module java.base contains the agent. */
  public boolean hasPatchedJavaBase;

  /** Whether a JVM that the program creates through JNI needs the option of the agent. */
  public boolean lacksJavaOption;

  /** The address of the breakpoint at JNI_CreateJavaVM; 0 for none. */
  public long jvmEntryAddress;

  /** The byte that the breakpoint at {@link #jvmEntryAddress} has replaced. */
  public int jvmEntryByte;

  public int sessionId;
  public int groupId;
  public int timerCount;

  /** The value of PR_SET_PDEATHSIG; 0 for none. */
  public int parentDeathSignal;

  /** The thread that waits in vfork until this process calls execve or exits. */
  public @Nullable GuestThread vforkParent;

  /** The first thread, if it has exited before the others. */
  @Nullable Tracee exitedLeader;

  private @Nullable List<ProcFiles.Mapping> sharedMappings;

  GuestProcess(GuestNode node, int hostPid, int pid, @Nullable GuestProcess parent) {
    this.node = node;
    this.hostPid = hostPid;
    this.pid = pid;
    this.parent = parent;
    descriptors = parent == null ? new DescriptorTable() : parent.descriptors.copyTable();
    signals = new ProcessSignals(this, parent == null ? null : parent.signals);
    alarmTimer =
        new IntervalTimer(node.clock, NodeClock.CLOCK_MONOTONIC, () -> signals.sendSignal(SIGALRM));
    groupId = parent == null ? pid : parent.groupId;
    sessionId = parent == null ? pid : parent.sessionId;
    if (parent != null) {
      hasGoroutines = parent.hasGoroutines;
      lacksJavaOption = parent.lacksJavaOption;
      jvmEntryAddress = parent.jvmEntryAddress;
      jvmEntryByte = parent.jvmEntryByte;
      breakpoints.putAll(parent.breakpoints);
      patchedInstructions.putAll(parent.patchedInstructions);
      hardwareBreakpoints.addAll(parent.hardwareBreakpoints);
    }
  }

  /** Discards the state that execve does not preserve. */
  public void resetForExec() {
    descriptors.closeFiles(true);
    signals.resetHandlers();
    codeVersion++;
    hasGoroutines = false;
    lacksJavaOption = false;
    jvmEntryAddress = 0;
    breakpoints.clear();
    patchedInstructions.clear();
    hardwareBreakpoints.clear();
    deleteTimers();
    invalidateMappings();
    releaseVforkParent();
  }

  /** Called when new code replaces the {@code length} bytes at {@code start}. */
  public void forgetPatches(long start, long length) {
    breakpoints.keySet().removeIf(address -> address >= start && address < start + length);
    patchedInstructions.keySet().removeIf(address -> address >= start && address < start + length);
  }

  /** Returns the restored children that have not been waited for, running or not. */
  public Stream<GuestProcess> listRestoredChildren() {
    return Stream.concat(
        exitedChildren.keySet().stream(),
        node.processes.stream().filter(child -> child.parent == this && child.isRestored));
  }

  /** Must follow each call that may have created a shared mapping. */
  public void invalidateMappings() {
    sharedMappings = null;
  }

  /** Returns a value that is equal in all processes that share the byte at {@code address}. */
  public Optional<Map.Entry<String, Long>> findSharedLocation(long address) {
    for (ProcFiles.Mapping mapping : listSharedMappings()) {
      if (mapping.containsAddress(address)) {
        return Optional.of(
            Map.entry(mapping.fileId(), mapping.offset() + address - mapping.start()));
      }
    }
    return Optional.empty();
  }

  /** The result may still have a mapping that has been removed, or an earlier name of a file. */
  public List<ProcFiles.Mapping> listSharedMappings() {
    if (sharedMappings == null) {
      sharedMappings =
          ProcFiles.readMappings(threads.get(0).tracee.hostTid).stream()
              .filter(ProcFiles.Mapping::isShared)
              .toList();
    }
    return sharedMappings;
  }

  void deleteTimers() {
    timers.values().forEach(IntervalTimer::disarmTimer);
    timers.clear();
    timerSignals.clear();
  }

  void releaseVforkParent() {
    if (vforkParent != null) {
      vforkParent.isInVfork = false;
      vforkParent.wakeTask();
      vforkParent = null;
    }
  }
}
