package isofarm.sandbox.preempt;

import static isofarm.sandbox.linux.Registers.R14;
import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Signals.SIGSTOP;
import static isofarm.sandbox.linux.Signals.SIGTRAP;

import isofarm.sandbox.binary.CodeRole;
import isofarm.sandbox.binary.Site;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.linux.Registers;
import isofarm.sandbox.linux.Syscall;
import isofarm.sandbox.linux.Tracee;
import isofarm.sandbox.network.Network;
import isofarm.sandbox.network.StreamSocket;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Turns the breakpoints and system calls of native code into hits. */
public final class SiteTraps {
  /** What a stop means for the supervisor. */
  public enum Outcome {
    /** The stop has another cause. */
    UNRELATED,

    CONTINUED,
    SUSPENDED
  }

  /** Whether a thread makes these calls often depends on little but the time. */
  private static final Set<Syscall> IGNORED_CALLS =
      EnumSet.of(Syscall.SCHED_YIELD, Syscall.CLOCK_GETTIME, Syscall.GETTIMEOFDAY, Syscall.TIME);

  private static final Set<Syscall> READING_CALLS =
      EnumSet.of(Syscall.READ, Syscall.READV, Syscall.RECVFROM, Syscall.RECVMSG);

  private static final Set<Syscall> WRITING_CALLS =
      EnumSet.of(Syscall.WRITE, Syscall.WRITEV, Syscall.SENDTO, Syscall.SENDMSG);

  /** A thread that executes this many PAUSE instructions without a system call is spinning. */
  private static final int MAX_PAUSE_COUNT = 2000;

  private final Preemptions preemptions;
  private final Locations locations;
  private final DisplacedInstruction displacedInstruction;
  private final JavaTraps javaTraps;
  private final RaceDetector raceDetector;
  private final Unwinder unwinder = new Unwinder();
  private final Map<GuestProcess, AddressSpace> spaces = new HashMap<>();
  private final Map<Long, Actor> actors = new HashMap<>();

  /** The sites before which threads were suspended. That hit must not count a second time. */
  private final Map<GuestThread, Long> suspendedAddresses = new HashMap<>();

  /** The threads whose last run has ended in a spin. */
  private final Set<GuestThread> spinners = new HashSet<>();

  private boolean isSpinner;
  private long resumedAddress;
  private int pauseCount;

  public SiteTraps(Machine machine, Preemptions preemptions, Locations locations) {
    this.preemptions = preemptions;
    this.locations = locations;
    raceDetector = new RaceDetector(preemptions);
    javaTraps = new JavaTraps(machine.sharedPage, preemptions, locations);
    displacedInstruction = new DisplacedInstruction(machine.sharedPage);
  }

  /** Called before {@code thread} is resumed from a scheduling point. */
  public void prepareThread(GuestThread thread) {
    Long address = suspendedAddresses.isEmpty() ? null : suspendedAddresses.remove(thread);
    resumedAddress = address == null ? 0 : address;
    pauseCount = 0;
    javaTraps.prepareThread(thread);
    isSpinner = spinners.remove(thread);
    if (needsPauses(thread) || preemptions.hasTrigger(thread, trigger -> true)) {
      AddressSpace space = getSpace(thread);
      if (space.armingVersion != preemptions.armingVersion && space.hasApplication()) {
        space.armingVersion = preemptions.armingVersion;
        space.mappings.forEach(mapping -> insertBreakpoints(thread, mapping));
      }
    }
  }

  /** Called when {@code thread} has reached a scheduling point. */
  public void finishRun(GuestThread thread) {
    javaTraps.answerAgent(thread);
  }

  private void insertBreakpoints(GuestThread thread, CodeMapping mapping) {
    for (Site.Type type : Site.Type.values()) {
      BitSet sites = new BitSet();
      for (Preemptions.Entry entry : preemptions.armedEntries) {
        if (entry.trigger.coversNode(thread.process.node.number)) {
          entry.trigger.addSites(mapping.binary, type, sites);
        }
      }
      boolean isSampled = type == Site.Type.ACCESS && isSampling(thread);
      if (isSampled) {
        sites.or(raceDetector.getSamples(mapping.binary).activeSites);
      } else if (type == Site.Type.PAUSE && needsPauses(thread)) {
        sites.set(0, mapping.binary.listSites(type).length);
      }
      // Each process would otherwise stop once at every site that has had its samples or its draw.
      mapping.updateBreakpoints(
          thread,
          type,
          sites,
          isSampled
              || (type == Site.Type.ACCESS
                  && preemptions.hasTrigger(thread, Trigger::drawsAccesses)));
    }
  }

  private boolean isSampling(GuestThread thread) {
    return preemptions.hasTrigger(thread, Trigger::samplesAccesses);
  }

  /** A spin that a suspension has caused lasts until the resumed thread has released its lock. */
  private boolean needsPauses(GuestThread thread) {
    return preemptions.hasSuspension(thread)
        || isSpinner
        || (!spinners.isEmpty()
            && spinners.stream()
                .anyMatch(
                    spinner ->
                        spinner.process.node == thread.process.node && !spinner.hasExited()));
  }

  private boolean isNeeded(GuestThread thread, Site site) {
    return site.type == Site.Type.PAUSE
        ? needsPauses(thread)
        : preemptions.hasTrigger(thread, trigger -> trigger.needsSite(site));
  }

  /** The child of a vfork uses its parent's memory. */
  private AddressSpace getSpace(GuestThread thread) {
    GuestThread vforkParent = thread.process.vforkParent;
    if (vforkParent != null && !vforkParent.hasExited()) {
      return getSpace(vforkParent);
    }
    AddressSpace space = spaces.get(thread.process);
    if (space == null || space.codeVersion != thread.process.codeVersion) {
      space = new AddressSpace(thread, locations);
      // A forked process has inherited the breakpoints of its ancestors.
      for (GuestProcess process = thread.process; process != null; process = process.parent) {
        space.addRemappedCode(thread, spaces.get(process));
      }
      spaces.keySet().removeIf(process -> process.threads.isEmpty());
      spaces.put(thread.process, space);
    }
    return space;
  }

  /** Called when {@code thread} has entered a system call. It may be suspended there. */
  public void handleCall(GuestThread thread) {
    Syscall call = Syscall.findByNumber(thread.getCallNumber());
    boolean readsClient =
        READING_CALLS.contains(call) && isClientSocket(thread, thread.getIntArgument(0));
    // A thread that only reads can pass each statement to one that executes and answers it.
    thread.servesClient |=
        readsClient
            || (WRITING_CALLS.contains(call) && isClientSocket(thread, thread.getIntArgument(0)));
    if (preemptions.armedEntries.isEmpty()) {
      return;
    }
    long address = thread.tracee.registers.getValue(RIP) - Tracee.SYSCALL_LENGTH;
    if (readsClient) {
      getActor(thread, unwinder.unwindStack(thread, getSpace(thread), address).isGo())
              .isClientThread =
          true;
    }
    if (IGNORED_CALLS.contains(call)
        || !preemptions.hasTrigger(thread, trigger -> trigger.needsKind(SiteKind.SYSTEM_CALL))) {
      return;
    }
    CallStack stack = unwinder.unwindStack(thread, getSpace(thread), address);
    Actor actor = getActor(thread, stack.isGo());

    offerHit(thread, actor, stack, SiteKind.SYSTEM_CALL, trigger -> true);
  }

  /** Called at each signal-delivery stop, before anything else. */
  public Outcome handleSignal(GuestThread thread, int signal) {
    if (spaces.isEmpty()) {
      return Outcome.UNRELATED;
    }
    Registers registers = thread.tracee.registers;
    thread.tracee.loadRegisters();
    long address = registers.getValue(RIP) - 1;
    boolean isResumed = address == resumedAddress;
    // A probe of the watchdog comes at a real time, so it must have no effect.
    if (signal != SIGSTOP) {
      resumedAddress = 0;
      displacedInstruction.leaveCopy(thread);
    }
    CodeMapping mapping =
        signal != SIGTRAP || thread.process.breakpoints.containsKey(address)
            ? null
            : getSpace(thread).findMapping(address);
    Site site = mapping == null ? null : mapping.binary.findSite((int) (address - mapping.bias));
    if (mapping == null || site == null) {
      return signal == SIGTRAP
          ? javaTraps.handleTrap(thread, unused -> getActor(thread, false))
          : Outcome.UNRELATED;
    }
    boolean isNeeded = isNeeded(thread, site);
    if (site.type != Site.Type.PAUSE
        && isSampling(thread)
        && sampleAccess(thread, site, address, isNeeded)
        && !isNeeded) {
      displacedInstruction.startInstruction(thread, site, address);
      return Outcome.CONTINUED;
    } else if (!isNeeded) {
      mapping.removeBreakpoint(thread, site);
      if (site.type != Site.Type.PAUSE && !preemptions.hasTrigger(thread, trigger -> true)) {
        mapping.clearPage(thread, site);
      }
      returnToSite(thread, address);
      return Outcome.CONTINUED;
    } else if (site.type != Site.Type.PAUSE) {
      return passSite(thread, site, address, isResumed);
    }
    returnToSite(thread, address + site.bytes.length);
    if (++pauseCount < MAX_PAUSE_COUNT) {
      return Outcome.CONTINUED;
    }
    spinners.add(thread);
    preemptions.delaySpinner(thread);
    return Outcome.SUSPENDED;
  }

  /** Returns whether the site needs its breakpoint for another sample. */
  private boolean sampleAccess(GuestThread thread, Site site, long address, boolean isNeeded) {
    if (site.type == Site.Type.ENTRY) {
      return false;
    }
    Actor actor = getActor(thread, site.binary.getCodeAddress(site.address).isGo());
    long operand = site.computeOperandAddress(thread.tracee.registers, address);
    if (!isNeeded) {
      return site.type == Site.Type.ACCESS
          && raceDetector.sampleAccess(thread, actor, site, operand);
    }
    site.binary.getAccessProfile().recordHit();
    raceDetector.recordAccess(thread, actor, site, operand);
    return true;
  }

  private Outcome passSite(GuestThread thread, Site site, long address, boolean isResumed) {
    CallStack stack = unwinder.unwindStack(thread, getSpace(thread), address);
    Actor actor = getActor(thread, stack.isGo());

    Predicate<Trigger> needsSite = trigger -> trigger.needsSite(site);
    SiteKind kind = site.type == Site.Type.ACCESS ? SiteKind.SHARED_ACCESS : SiteKind.ATOMIC;
    long operand =
        site.type == Site.Type.ENTRY
            ? 0
            : site.computeOperandAddress(thread.tracee.registers, address);
    actor.operandAddress = operand;
    if (!isResumed && offerHit(thread, actor, stack, kind, needsSite)) {
      actor.operandAddress = 0;
      preemptions.recordSuspension(thread, site, operand);
      suspendedAddresses.put(thread, address);
      returnToSite(thread, address);
      return Outcome.SUSPENDED;
    }
    boolean isSuspended = false;
    if (site.type == Site.Type.ATOMIC) {
      actor.recordAtomic(thread, site, operand);
      isSuspended = offerHit(thread, actor, stack, SiteKind.AFTER_ATOMIC, needsSite);
    }
    actor.operandAddress = 0;
    preemptions.countPass(thread, needsSite, site, stack, getMaxRepetitionCount(site));
    displacedInstruction.startInstruction(thread, site, address);
    if (!isSuspended) {
      return Outcome.CONTINUED;
    }
    var unused = thread.tracee.stepInstruction();
    displacedInstruction.leaveCopy(thread);
    return Outcome.SUSPENDED;
  }

  /**
   * Every mutex shares the sites of the C library. A plain access repeats in searches and copies.
   */
  private static int getMaxRepetitionCount(Site site) {
    return site.binary.getCodeAddress(site.address).role() == CodeRole.LIBRARY
        ? 256
        : site.type == Site.Type.ACCESS ? 8 : 64;
  }

  private boolean offerHit(
      GuestThread thread,
      Actor actor,
      CallStack stack,
      SiteKind kind,
      Predicate<Trigger> isConcerned) {
    return stack.isApplication
        && preemptions.offerHit(thread, actor, stack.getLocation(kind), kind, isConcerned);
  }

  private static void returnToSite(GuestThread thread, long address) {
    thread.tracee.registers.setValue(RIP, address);
    thread.tracee.storeRegisters();
  }

  /** Go keeps the address of the running goroutine in r14. */
  private Actor getActor(GuestThread thread, boolean isGo) {
    long id =
        isGo ? (long) thread.process.pid << 48 ^ thread.tracee.registers.getValue(R14) : thread.tid;
    Actor actor = actors.computeIfAbsent(id, Actor::new);
    actor.isClientThread |= !isGo && thread.servesClient;
    actor.dropReleasedLocks(thread, preemptions.armingCount);
    return actor;
  }

  private static boolean isClientSocket(GuestThread thread, int descriptor) {
    return thread.process.descriptors.findFile(descriptor) instanceof StreamSocket socket
        && socket.connectsNodes(thread.process.node.number, Network.CLIENT_NODE);
  }
}
