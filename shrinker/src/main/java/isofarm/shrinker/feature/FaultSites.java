package isofarm.shrinker.feature;

import isofarm.history.step.Action;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.phenomenon.Trace;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Detects faults, and how the core depends on them. */
public final class FaultSites {
  /** No fault is active, so the wait ends by its condition and this timeout is only a bound. */
  private static final int RECOVERY_TIMEOUT_MILLIS = 60_000;

  /** The default {@code statement_timeout}, which exceeds a failover. */
  private static final int MAX_OUTAGE_WAIT_MILLIS = 10_000;

  private static final int PROLONGED_FAULT_MILLIS = 3_000;

  private static final String KILL_NAME = "kill";
  private static final String WRITE_ERROR_NAME = "write error";
  private static final String SYNC_ERROR_NAME = "sync error";

  private FaultSites() {}

  static boolean makesNodeUnreachable(Site site) {
    Action action = site.getStep().action();
    return action instanceof Action.Pause || action instanceof Action.Stall;
  }

  /**
   * Returns whether this is a short sleep in a sandboxed schedule with faults. In other findings of
   * the same bug, a wait for a reply or for a recovery takes its place.
   */
  public static boolean isOutageWait(Trace trace, int index) {
    return trace.getStep(index).action() instanceof Action.Sleep sleep
        && sleep.millis() < MAX_OUTAGE_WAIT_MILLIS
        && trace.getFaults().getFaultCount() > 0
        && SandboxSteps.findSeed(trace.getSteps()).isPresent();
  }

  static boolean isNamedFault(Site site) {
    return site.getStep().action().startsFault() && !makesNodeUnreachable(site);
  }

  /** One missing check of a result usually shows under each error of that call. */
  static String nameFault(Site site) {
    if (site.getStep().action() instanceof Action.DiskError error) {
      return switch (error.kind()) {
        case SHORTEN_WRITE, FILL_DISK, FAIL_WRITE -> WRITE_ERROR_NAME;
        case FAIL_SYNC, FAIL_WRITEBACK -> SYNC_ERROR_NAME;
      };
    }
    return site.getStep().action().getName();
  }

  /**
   * Returns whether a fault among {@code conditions} makes {@code condition} tell no bugs apart. A
   * power loss and a disk error include a kill, a held disk makes statements overlap, and time and
   * volume are interchangeable ways to start the background work that a fault interrupts.
   */
  public static boolean isImplied(TriggerCondition condition, List<TriggerCondition> conditions) {
    List<String> faults =
        conditions.stream()
            .filter(each -> each.feature() == WorkloadFeature.FAULT)
            .map(TriggerCondition::qualifier)
            .toList();
    boolean impliesKill =
        faults.contains(KILL_NAME)
            && Stream.of("power-loss", WRITE_ERROR_NAME, SYNC_ERROR_NAME)
                .anyMatch(faults::contains);
    return switch (condition.feature()) {
      case FAULT -> impliesKill && condition.qualifier().equals(KILL_NAME);
      case REPEATED_FAULT -> impliesKill;
      case RACE -> faults.stream().anyMatch(name -> name.startsWith("hold-"));
      case SLEEP, LONG_VALUE -> !faults.isEmpty();
      default -> condition.feature().isVolume() && !faults.isEmpty();
    };
  }

  /** Returns whether the same fault has hit the same node before. */
  static boolean followsRecovery(Site site) {
    return isNamedFault(site)
        && site.getTrace().getSteps().subList(0, site.index()).stream()
            .anyMatch(step -> isSameFault(step.action(), site.getStep().action()));
  }

  /** Two kills are the same fault wherever they fall, and whatever they drop. */
  private static boolean isSameFault(Action first, Action second) {
    return first instanceof Action.Kill
        ? first.getName().equals(second.getName()) && first.listNodes().equals(second.listNodes())
        : first.equals(second);
  }

  /** Returns whether this is the last access of the core, a read, while a fault is active. */
  static boolean isReadDuringFault(Site site) {
    return site.isCore()
        && site.getStep().request().verb().isRead()
        && site.occurrence().core().stream().allMatch(access -> access.stepIndex() <= site.index())
        && findFaultedReadIndex(site.occurrence(), site.index()).isPresent();
  }

  /**
   * Returns the first step that can fix the result of the read at {@code readIndex} while a fault
   * is active. That is its BEGIN, which can take the snapshot, if the other transactions of the
   * core have ended by then.
   */
  public static OptionalInt findFaultedReadIndex(Occurrence occurrence, int readIndex) {
    Trace trace = occurrence.trace();
    Transaction reader = trace.findTransaction(readIndex);
    int beginIndex = reader == null ? readIndex : reader.id();
    boolean followsCore =
        occurrence.core().stream()
            .allMatch(
                access ->
                    access.transaction().id() == beginIndex || access.commitIndex() < beginIndex);
    return IntStream.of(followsCore ? beginIndex : readIndex, readIndex)
        .filter(index -> !trace.listActiveFaults(index).isEmpty() || isDuringRestart(trace, index))
        .findFirst();
  }

  /**
   * Returns whether a node can still be starting at {@code index}. Only a wait for a recovery or a
   * request to that node waits for its start, so its peers can find it unreachable until then.
   */
  private static boolean isDuringRestart(Trace trace, int index) {
    Set<Integer> contactedNodes = new HashSet<>();
    for (int earlier = index; earlier >= 0; earlier--) {
      Step step = trace.getStep(earlier);
      Action action = step.action();
      if (action instanceof Action.AwaitRecovery) {
        return false;
      } else if (step.isRequest()) {
        contactedNodes.add(trace.getFaults().getNode(step.session()));
      } else if ((action instanceof Action.Start || action instanceof Action.RepairDisk)
          && !contactedNodes.containsAll(action.listNodes())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the edit that prolongs the faults which are active at {@code index}, if the schedule is
   * sandboxed and ends one of them later.
   */
  static Optional<Edit> prolongFaults(Trace trace, int index) {
    return trace.getFaults().getEndIndexesByFault().headMap(index).values().stream()
        .filter(endIndex -> index < endIndex && endIndex < trace.countSteps())
        .min(Comparator.naturalOrder())
        .filter(unused -> SandboxSteps.findSeed(trace.getSteps()).isPresent())
        .map(
            endIndex ->
                editor ->
                    editor.insertBefore(
                        endIndex,
                        ScheduleEditor.createStep(0, new Action.Sleep(PROLONGED_FAULT_MILLIS))));
  }

  /** A lost write is still missing after the recovery, whereas a stale replica has caught up. */
  static List<Edit> endFaultsBeforeRead(Site site) {
    int node = site.getTrace().getFaults().getNode(site.getStep().session());
    int index = findFaultedReadIndex(site.occurrence(), site.index()).orElseThrow();
    List<Action> recovery = listRecoveryActions(site.getTrace(), index, List.of(node));
    // A read that waited can have served only to prolong the fault beyond a timeout.
    List<Action> laterRecovery =
        Stream.concat(Stream.of(new Action.Sleep(PROLONGED_FAULT_MILLIS)), recovery.stream())
            .toList();
    return Stream.of(recovery, laterRecovery)
        .<Edit>map(
            actions ->
                editor ->
                    actions.forEach(
                        action ->
                            editor.insertAfter(index - 1, ScheduleEditor.createStep(0, action))))
        .limit(SandboxSteps.findSeed(site.getTrace().getSteps()).isPresent() ? 2 : 1)
        .toList();
  }

  /**
   * Returns whether this statement is outside the core of a schedule with faults. It then mostly
   * supplies time or messages, which another verb or key would change.
   */
  static boolean isIncidental(Site site) {
    return site.getTrace().getFaults().getFaultCount() > 0
        && !site.occurrence().core().isEmpty()
        && !site.isCore();
  }

  /**
   * Returns whether this step follows the whole core of a schedule with faults, in a transaction
   * without a write. Its outcome then cannot have caused the failure.
   */
  static boolean endsLastReader(Site site) {
    Transaction transaction = site.findTransaction();
    return isIncidental(site)
        && site.occurrence().core().stream().allMatch(access -> access.stepIndex() < site.index())
        && transaction != null
        && transaction.operations().stream().noneMatch(each -> each.request().verb().isWrite());
  }

  /**
   * Returns the ends of the faults that are active at {@code index}, and waits for {@code nodes}.
   */
  public static List<Action> listRecoveryActions(Trace trace, int index, List<Integer> nodes) {
    return Stream.<Action>concat(
            trace.listActiveFaults(index).stream()
                .map(fault -> ((Action.FaultStart) fault).createEnd()),
            nodes.stream().map(node -> new Action.AwaitRecovery(node, RECOVERY_TIMEOUT_MILLIS)))
        .toList();
  }
}
