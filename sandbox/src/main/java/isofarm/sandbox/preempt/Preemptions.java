package isofarm.sandbox.preempt;

import isofarm.sandbox.binary.AccessWeights;
import isofarm.sandbox.binary.Site;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.schedule.Scheduler;
import isofarm.sandbox.time.Nanos;
import isofarm.sandbox.time.VirtualClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The armed preemptions of an instance, and the threads that they have suspended. */
public final class Preemptions {
  /** This many consecutive yields take about 1 ms. */
  private static final int SPIN_YIELD_COUNT = 500;

  private static final long SPIN_DELAY = 200 * Nanos.MICROSECOND;

  /** A drawn site at which a thread is suspended, and the first bytes of its operand then. */
  private record PendingAccess(Site site, long address, int value) {}

  final class Entry implements Preemption {
    final Trigger trigger;
    private final long maxDuration;
    private State state = State.ARMED;
    private @Nullable Hit hit;
    private @Nullable GuestThread thread;
    private VirtualClock.@Nullable Timer timer;
    private @Nullable PendingAccess access;
    private long startTime;
    private long endTime;

    private Entry(Trigger trigger, long maxDuration) {
      this.trigger = trigger;
      this.maxDuration = maxDuration;
    }

    @Override
    public State getState() {
      return state == State.SUSPENDED && thread != null && thread.hasExited()
          ? State.KILLED
          : state;
    }

    @Override
    public @Nullable Hit getHit() {
      return hit;
    }

    @Override
    public long getDuration() {
      return (state == State.SUSPENDED ? clock.getTime() : endTime) - startTime;
    }

    @Override
    public void endPreemption() {
      finishEntry(this, State.ENDED);
    }
  }

  /** The oldest first. */
  final List<Entry> armedEntries = new ArrayList<>();

  /** Increases whenever more breakpoints may be needed. */
  long armingVersion;

  long armingCount;

  boolean samplesAllAccesses;

  private final Scheduler scheduler;
  private final VirtualClock clock;
  private final List<Entry> suspendedEntries = new ArrayList<>();

  /** Threads that spin, probably for a suspended one. They wait for the next resumption. */
  private final List<GuestThread> parkedThreads = new ArrayList<>();

  public Preemptions(Scheduler scheduler, VirtualClock clock) {
    this.scheduler = scheduler;
    this.clock = clock;
  }

  /**
   * Suspends the first thread for whose hit {@code selector} returns true. Later hits of a site in
   * a long loop are not offered.
   *
   * @param node 0 for every node
   * @param maxDuration the virtual nanoseconds after which the thread continues by itself
   */
  public Preemption armSelector(
      int node, Set<SiteKind> kinds, Predicate<Hit> selector, long maxDuration) {
    return addEntry(Trigger.ofSelector(node, kinds, selector), maxDuration);
  }

  /**
   * Like {@link #armSelector} for {@link SiteKind#SHARED_ACCESS}, but offers only the few sites of
   * native code that {@link AccessWeights} draws by {@code seed}, and learns no new ones.
   */
  public Preemption armDrawnAccesses(
      int node, long seed, Predicate<Hit> selector, long maxDuration) {
    return addEntry(Trigger.ofDrawnAccesses(node, seed, selector), maxDuration);
  }

  /** Suspends the thread that makes hit number {@code hitCount} of {@code location} from now. */
  public Preemption armLocation(int node, String location, int hitCount, long maxDuration) {
    return addEntry(Trigger.ofLocation(node, location, hitCount), maxDuration);
  }

  /** Whether the code may have breakpoints, because a preemption has been armed. */
  public boolean hasBreakpoints() {
    return armingCount > 0;
  }

  /**
   * Makes each later selector of {@link SiteKind#SHARED_ACCESS} sample every plain access, instead
   * of a few. A short schedule then teaches all of its racing accesses.
   */
  public void sampleAllAccesses() {
    samplesAllAccesses = true;
  }

  private Entry addEntry(Trigger trigger, long maxDuration) {
    Entry entry = new Entry(trigger, maxDuration);
    armedEntries.add(entry);
    armingCount++;
    armingVersion++;
    return entry;
  }

  boolean hasTrigger(GuestThread thread, Predicate<Trigger> condition) {
    for (Entry entry : armedEntries) {
      if (entry.trigger.coversNode(thread.process.node.number) && condition.test(entry.trigger)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a thread in the node of {@code thread} is suspended. */
  boolean hasSuspension(GuestThread thread) {
    for (Entry entry : suspendedEntries) {
      if (entry.thread != null
          && entry.thread.process.node == thread.process.node
          && !entry.thread.hasExited()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Counts a hit for each trigger that satisfies {@code isConcerned}, and returns whether one of
   * them has suspended the thread.
   */
  boolean offerHit(
      GuestThread thread,
      Actor actor,
      String location,
      SiteKind kind,
      Predicate<Trigger> isConcerned) {
    int node = thread.process.node.number;
    Entry selected = null;
    for (Entry entry : armedEntries) {
      Trigger trigger = entry.trigger;
      int hitCount =
          trigger.coversNode(node) && isConcerned.test(trigger)
              ? trigger.countHit(location, kind)
              : 0;
      if (hitCount > 0 && selected == null) {
        Hit hit =
            new Hit(
                node,
                location,
                kind,
                hitCount,
                actor.id,
                actor.isClientThread,
                actor.locks.size(),
                kind == SiteKind.SHARED_ACCESS ? actor.contention : Contention.UNKNOWN,
                kind == SiteKind.SYSTEM_CALL ? 0 : actor.operandAddress);
        if (trigger.selectsHit(hit)) {
          selected = entry;
          entry.hit = hit;
        }
      }
    }
    if (selected != null) {
      suspendThread(selected, thread);
    }
    return selected != null;
  }

  /** See {@link Trigger#countPass}. */
  void countPass(
      GuestThread thread,
      Predicate<Trigger> isConcerned,
      Object site,
      Object stack,
      int maxRepetitionCount) {
    for (Entry entry : armedEntries) {
      if (entry.trigger.coversNode(thread.process.node.number) && isConcerned.test(entry.trigger)) {
        entry.trigger.countPass(site, stack, maxRepetitionCount, clock.getTime());
      }
    }
  }

  private void suspendThread(Entry entry, GuestThread thread) {
    armedEntries.remove(entry);
    suspendedEntries.add(entry);
    armingVersion++;
    entry.state = Preemption.State.SUSPENDED;
    entry.thread = thread;
    entry.startTime = clock.getTime();
    long duration = Math.min(entry.maxDuration, Long.MAX_VALUE - 1 - clock.getTime());
    entry.timer =
        clock.addTimer(
            clock.getTime() + duration,
            false,
            () -> finishEntry(entry, Preemption.State.TIMED_OUT));
    scheduler.setSuspended(thread, true);
  }

  /** Called when {@code thread} has just been suspended before {@code site}. */
  void recordSuspension(GuestThread thread, Site site, long operandAddress) {
    Entry entry = suspendedEntries.get(suspendedEntries.size() - 1);
    if (entry.trigger.drawsAccesses()) {
      site.binary.getAccessProfile().weights.recordPreemption(site.index);
      entry.access =
          new PendingAccess(site, operandAddress, thread.memory.readIntOrZero(operandAddress));
    }
  }

  private static void detectConflict(GuestThread thread, @Nullable PendingAccess access) {
    if (access != null
        && !thread.hasExited()
        && thread.memory.readIntOrZero(access.address) != access.value) {
      access.site.binary.getAccessProfile().weights.recordConflict(access.site.index);
    }
  }

  private void finishEntry(Entry entry, Preemption.State state) {
    if (armedEntries.remove(entry)) {
      entry.state = state;
    } else if (suspendedEntries.remove(entry) && entry.thread != null) {
      entry.state = entry.thread.hasExited() ? Preemption.State.KILLED : state;
      entry.endTime = clock.getTime();
      detectConflict(entry.thread, entry.access);
      clock.cancelTimer(entry.timer);
      scheduler.resumeTask(entry.thread);
      parkedThreads.forEach(thread -> scheduler.setSuspended(thread, false));
      parkedThreads.clear();
    }
  }

  /** Called when {@code thread} has run. */
  public void detectSpin(GuestThread thread) {
    if (thread.getYieldCount() >= SPIN_YIELD_COUNT && thread.isWaiting() && hasSuspension(thread)) {
      parkThread(thread);
    }
  }

  /** Lets the holder of the lock run before {@code thread} spins again. */
  void delaySpinner(GuestThread thread) {
    scheduler.blockTask(thread, clock.getTime() + SPIN_DELAY, true);
    if (hasSuspension(thread)) {
      parkThread(thread);
    }
  }

  /** The thread then looks like one that is blocked on a mutex, and costs no stops. */
  private void parkThread(GuestThread thread) {
    thread.resetYieldCount();
    parkedThreads.add(thread);
    scheduler.setSuspended(thread, true);
  }
}
