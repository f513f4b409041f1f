package isofarm.sandbox;

import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Signals.SIGKILL;
import static isofarm.sandbox.linux.Signals.SIGSEGV;
import static isofarm.sandbox.linux.Signals.SIGSTOP;
import static isofarm.sandbox.linux.Signals.SIGTRAP;
import static isofarm.sandbox.time.Nanos.MILLISECOND;
import static isofarm.sandbox.time.Nanos.NO_DEADLINE;

import isofarm.sandbox.call.CallDispatcher;
import isofarm.sandbox.code.InstructionTraps;
import isofarm.sandbox.error.SandboxException;
import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.file.OutputFile;
import isofarm.sandbox.guest.GuestNode;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.guest.SocketBuffer;
import isofarm.sandbox.guest.Trace;
import isofarm.sandbox.jvm.AgentHost;
import isofarm.sandbox.jvm.EmbeddedJvm;
import isofarm.sandbox.linux.CoreAffinity;
import isofarm.sandbox.linux.Tracee;
import isofarm.sandbox.linux.Tracer;
import isofarm.sandbox.linux.WaitStatus;
import isofarm.sandbox.namespace.InitProcess;
import isofarm.sandbox.preempt.Locations;
import isofarm.sandbox.preempt.Preemptions;
import isofarm.sandbox.preempt.SiteTraps;
import isofarm.sandbox.snapshot.Snapshot;
import isofarm.sandbox.spin.Breakpoints;
import isofarm.sandbox.spin.EndlessLoops;
import isofarm.sandbox.spin.SpinDetector;
import isofarm.sandbox.time.VirtualClock;
import java.io.IOException;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The main loop of an instance. All methods run on its tracer thread. */
final class Supervisor implements AutoCloseable {
  /** The longest virtual time between two evaluations of a condition while threads are runnable. */
  private static final long CONDITION_PERIOD = MILLISECOND;

  /** A thread yields after this many emulated instructions, since a spin loop may contain one. */
  private static final int MAX_EMULATION_COUNT = 200;

  final Machine machine;
  final Breakpoints breakpoints;
  final Preemptions preemptions;
  final Locations locations;
  private final SiteTraps siteTraps;
  private final CallDispatcher dispatcher;
  private final SpinDetector spinDetector;
  private final EndlessLoops endlessLoops;
  private final InstructionTraps instructionTraps;
  private final BooleanSupplier isCancelled;

  final CoreAffinity affinity = new CoreAffinity();

  /**
   * What {@link #close} does, in reverse order. A restore leaves this kind of collection unchanged.
   */
  private final Deque<Runnable> cleanups = new ConcurrentLinkedDeque<>();

  private @Nullable SandboxException failure;

  Supervisor(SandboxOptions options, BooleanSupplier isCancelled) throws IOException {
    this.isCancelled = isCancelled;
    endlessLoops = options.endlessLoops();
    instructionTraps = new InstructionTraps(options.usesHardwareTraps());
    try {
      Tracer tracer = new Tracer();
      cleanups.push(tracer::killTracees);
      cleanups.push(affinity::releaseCore);
      affinity.pinThreads(affinity.readAllowedCores(), List.of());
      InitProcess init = new InitProcess(tracer, options.mounts());

      Trace trace = new Trace(options.traceFile());
      cleanups.push(trace::close);
      machine = new Machine(tracer, init, trace, options.seed(), options.cpuCount());
      cleanups.push(machine::unmapFiles);
      breakpoints = new Breakpoints(machine.processes, options.yieldPoints());
      spinDetector = new SpinDetector(breakpoints);
      preemptions = new Preemptions(machine.scheduler, machine.clock);
      locations = new Locations(machine.processes, init::getHostPath);
      cleanups.push(locations::closeSymbolizers);
      AgentHost.writeJar(init.getHostPath(AgentHost.JAR));
      siteTraps = new SiteTraps(machine, preemptions, locations);
      dispatcher = new CallDispatcher(machine, breakpoints, locations);
    } catch (IOException | RuntimeException e) {
      cleanups.forEach(Runnable::run);
      throw e;
    }
  }

  void startNode(GuestNode node, NodeOptions options) throws IOException {
    runGuarded(
        () -> {
          Tracee tracee =
              machine.init.startProgram(
                  options.command(),
                  options.usesAgent()
                      ? AgentHost.addOption(options.environment())
                      : options.environment(),
                  options.workingDirectory());
          GuestThread thread = machine.processes.addFirstProcess(node, tracee);
          node.usesAgent = options.usesAgent();
          node.output = new OutputFile(options.output());
          thread.process.descriptors.setFile(1, node.output, false);
          thread.process.descriptors.setFile(2, node.output, false);
          prepareProgram(thread);
        });
  }

  void killNode(GuestNode node) throws IOException {
    runGuarded(() -> killProcesses(node));
  }

  private void killProcesses(GuestNode node) {
    dispatcher.finishChanges();
    while (!node.processes.isEmpty()) {
      machine.processes.killProcess(node.processes.get(node.processes.size() - 1));
    }
    node.group.setPaused(false);
  }

  void signalNode(GuestNode node, int signal) throws IOException {
    runGuarded(
        () -> {
          if (!node.processes.isEmpty() && node.processes.get(0).parent == null) {
            machine.processes.sendSignal(node.processes.get(0), signal);
          }
        });
  }

  Snapshot takeSnapshot() throws IOException {
    AtomicReference<Snapshot> snapshot = new AtomicReference<>();
    runSnapshotAction(
        () -> {
          if (dispatcher.hasSuspendedCall()) {
            throw new SnapshotException("a write or a sync is in progress");
          }
          dispatcher.finishChanges();
          snapshot.set(new Snapshot(machine, this, cleanups::push));
        });
    return Objects.requireNonNull(snapshot.get());
  }

  void killNodes() throws IOException {
    runGuarded(() -> machine.nodes.forEach(this::killProcesses));
    affinity.releaseCore();
  }

  void restoreSnapshot(Snapshot snapshot, BitSet allowedCores) throws IOException {
    killNodes();
    affinity.pinThreads(allowedCores, machine.tracer.listTracees());
    runSnapshotAction(snapshot::restoreInstance);
  }

  /** After a failure, a guest may have an invalid context or the host id of an earlier process. */
  private void runSnapshotAction(TracerThread.Action action) throws IOException {
    runGuarded(
        () -> {
          try {
            action.run();
          } catch (IOException | RuntimeException | LinkageError e) {
            throw e instanceof SnapshotException known
                ? known
                : new SnapshotException(e.toString(), e);
          }
        });
  }

  boolean isIdle() {
    return !machine.scheduler.hasRunnableTask() && !machine.clock.hasActivity();
  }

  /** Returns false if {@code condition} does not hold by the monotonic time {@code deadline}. */
  boolean runUntil(BooleanSupplier condition, long deadline)
      throws IOException, InterruptedException {
    requireUsable();
    VirtualClock clock = machine.clock;
    while (!isCancelled.getAsBoolean()) {
      if (condition.getAsBoolean()) {
        return true;
      } else if (clock.getTime() >= deadline) {
        return false;
      } else if (!machine.scheduler.hasRunnableTask()) {
        if (Math.min(deadline, clock.getNextTimerTime()) == NO_DEADLINE) {
          return false;
        }
        clock.setTime(Math.max(clock.getTime(), Math.min(deadline, clock.getNextTimerTime())));
      }
      runGuarded(() -> runThreads(Math.min(deadline, clock.getTime() + CONDITION_PERIOD)));
    }
    throw new InterruptedException("the run of the sandbox was cancelled");
  }

  /** Runs until no thread is runnable, or until {@code endTime}. */
  private void runThreads(long endTime) {
    machine.clock.runExpiredTimers();
    while (machine.scheduler.hasRunnableTask()
        && machine.clock.getTime() < endTime
        && !isCancelled.getAsBoolean()) {
      GuestThread thread = (GuestThread) machine.scheduler.chooseTask();
      try {
        if (!thread.hasPendingCall || dispatcher.dispatchCall(thread)) {
          resumeThread(thread);
        }
        preemptions.detectSpin(thread);
      } catch (UnsupportedTargetException e) {
        endCrashedNode(thread, e);
      }
      while (!machine.nodesToKill.isEmpty()) {
        killProcesses(machine.nodesToKill.remove());
      }
      machine.clock.runExpiredTimers();
    }
  }

  /**
   * Throws {@code error} of {@code thread} unless a crash preceded it. A crash handler often needs
   * what the sandbox lacks, in its own thread or in a process that writes the dump.
   */
  private void endCrashedNode(GuestThread thread, UnsupportedTargetException error) {
    GuestNode node = thread.process.node;
    node.processes.stream()
        .flatMap(process -> process.threads.stream())
        .filter(other -> other.equals(thread) || !other.process.equals(thread.process))
        .forEach(this::recordUnhandledFault);
    if (node.getFaultSignal() == 0) {
      throw error;
    }
    killProcesses(node);
  }

  private void recordUnhandledFault(GuestThread thread) {
    long frameAddress = thread.findUndeferredFaultFrame();
    if (frameAddress == 0 || !locations.isStaleSignalFrame(thread, frameAddress)) {
      thread.process.node.recordUnhandledFault(thread);
    }
  }

  /** Runs {@code thread} to its next scheduling point: an intercepted call, a yield or its exit. */
  private void resumeThread(GuestThread thread) {
    spinDetector.resetProbes();
    siteTraps.prepareThread(thread);
    machine.sharedPage.storeTime(thread.process.node.clock);
    machine.sharedPage.storeProcessor(thread.getProcessor());
    machine.socketBuffer.publishSocket(thread);
    runToSchedulingPoint(thread);
    siteTraps.finishRun(thread);
    machine.socketBuffer.applyCalls(thread);
  }

  private void runToSchedulingPoint(GuestThread thread) {
    int signal = 0;
    int emulationCount = 0;
    while (!isCancelled.getAsBoolean()) {
      int status = thread.tracee.resumeThread(signal);
      machine.clock.setTime(machine.sharedPage.loadTime());
      signal = 0;
      if (WaitStatus.isTermination(status)) {
        throw createKillException(thread);
      }
      switch (WaitStatus.getEvent(status)) {
        case WaitStatus.EVENT_SECCOMP -> {
          if (!dispatcher.observeCall(thread)) {
            thread.startCall();
            siteTraps.handleCall(thread);
            return;
          }
        }
        case WaitStatus.EVENT_EXEC -> {
          thread.tracee.finishExec();
          prepareProgram(thread);
          machine.socketBuffer.publishSocket(thread);
        }
        case WaitStatus.EVENT_EXIT -> {
          reapProcess(thread);
          return;
        }
        case WaitStatus.EVENT_NONE -> {
          signal = WaitStatus.getStopSignal(status);
          SiteTraps.Outcome outcome =
              signal == SIGTRAP && EmbeddedJvm.passBreakpoint(thread)
                  ? SiteTraps.Outcome.CONTINUED
                  : siteTraps.handleSignal(thread, signal);
          if (outcome == SiteTraps.Outcome.SUSPENDED) {
            machine.trace.recordEvent(thread, "suspension", thread.tracee.registers.getValue(RIP));
            return;
          } else if (outcome == SiteTraps.Outcome.CONTINUED) {
            signal = 0;
          } else if (instructionTraps.emulateInstruction(thread, signal)) {
            machine.sharedPage.updateTime(machine.clock.getTime());
            signal = 0;
            emulationCount++;
          }
          boolean isAtYieldPoint = signal == SIGTRAP && Breakpoints.passBreakpoint(thread);
          if (isAtYieldPoint || emulationCount == MAX_EMULATION_COUNT) {
            yieldThread(thread, isAtYieldPoint && Breakpoints.hasManyStates(thread));
            return;
          }
          signal = signal == 0 ? 0 : filterSignal(thread, signal);
        }
        default -> {
          // SIGCONT causes a PTRACE_EVENT_STOP with SIGTRAP, which needs no action.
          if (WaitStatus.getStopSignal(status) != SIGTRAP) {
            throw new UnsupportedTargetException("stopping a process with a signal");
          }
        }
      }
    }
  }

  private void yieldThread(GuestThread thread, boolean hasManyStates) {
    machine.trace.recordEvent(thread, "yield", thread.tracee.registers.getValue(RIP));
    if (hasManyStates) {
      endlessLoops.requireSpin(
          thread,
          signal -> siteTraps.handleSignal(thread, signal) == SiteTraps.Outcome.CONTINUED,
          isCancelled);
      machine.scheduler.blockTask(
          thread, machine.clock.getTime() + EndlessLoops.ITERATION_DELAY, true);
    } else {
      machine.scheduler.yieldTask(thread);
    }
  }

  /** Returns the signal to deliver, or 0 for one that the sandbox has caused. */
  private int filterSignal(GuestThread thread, int signal) {
    if (signal == SIGSTOP) {
      spinDetector.probeThread(thread);
      return 0;
    } else if (signal == SIGSEGV && SocketBuffer.recoverFromFault(thread)) {
      return 0;
    }
    machine.trace.recordEvent(thread, "signal", signal);
    thread.process.signals.recordDelivery(thread, signal);
    return signal;
  }

  private void prepareProgram(GuestThread thread) {
    thread.process.resetForExec();
    machine.processes.lockWaiters.wakeTasks();
    SharedPage.prepareProgram(thread);
    AgentHost.prepareProgram(thread, !machine.usesOlderBehavior);
    instructionTraps.prepareProgram(thread);
    thread.disablePrivateFutexHash();
    thread.tracee.storeRegisters();
    breakpoints.updateProcess(thread.process);
  }

  private void reapProcess(GuestThread thread) {
    machine.socketBuffer.applyCalls(thread);
    recordUnhandledFault(thread);
    int status = machine.processes.reapProcess(thread.process);
    // The supervisor itself executes every SIGKILL that a guest sends.
    if (WaitStatus.getTerminationSignal(status) == SIGKILL) {
      throw createKillException(thread);
    }
    machine.trace.recordEvent(thread, "exit", WaitStatus.getExitCode(status));
  }

  private static SandboxException createKillException(GuestThread thread) {
    return new SandboxException(
        "process "
            + thread.process.pid
            + " of node "
            + thread.process.node.number
            + " was killed from outside the sandbox, possibly for lack of memory");
  }

  /** After any unchecked exception of {@code action}, the state of the instance is unknown. */
  private void runGuarded(TracerThread.Action action) throws IOException {
    requireUsable();
    try {
      action.run();
    } catch (RuntimeException e) {
      failure =
          e instanceof SandboxException known
              ? known
              : new SandboxException("internal error of the sandbox: " + e, e);
      throw failure;
    }
  }

  private void requireUsable() {
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void close() {
    failure = new SandboxException("the sandbox is closed");
    while (!cleanups.isEmpty()) {
      cleanups.pop().run();
    }
  }
}
