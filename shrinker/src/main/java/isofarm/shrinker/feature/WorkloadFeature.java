package isofarm.shrinker.feature;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Renaming;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Everything that a schedule can have besides plain reads and writes of its core, in descending
 * significance. Each entry has the text that follows the word "needs", a test for one step, and the
 * edits that remove the feature there, of which the first is the most likely to keep a failure.
 */
@SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
public enum WorkloadFeature {
  /**
   * Covers every action that starts a fault and has no entry of its own, under that action's name.
   */
  FAULT(
      Rank.FAULT,
      "a %s",
      FaultSites::isNamedFault,
      OperationEdits::removeStatement,
      FaultSites::nameFault),
  /** Peers cannot tell these two faults apart, so one bug usually shows under both. */
  UNREACHABLE_NODE(
      Rank.FAULT,
      "a paused node or a partition",
      FaultSites::makesNodeUnreachable,
      OperationEdits::removeStatement),
  REPEATED_FAULT(
      Rank.FAULT,
      "a second fault after the recovery",
      FaultSites::followsRecovery,
      site -> List.of()),
  READ_DURING_FAULT(
      Rank.FAULT,
      "a read during the fault",
      FaultSites::isReadDuringFault,
      FaultSites::endFaultsBeforeRead),
  PREEMPTION(
      Rank.STATE,
      "a thread suspended in %s",
      hasAction(Action.Preempt.class),
      PreemptionEdits::removePreemption,
      PreemptionEdits::nameLocation),
  RACE(
      Rank.STATE,
      "a race of %s",
      InterleavingEdits::startsRace,
      InterleavingEdits::removeRace,
      InterleavingEdits::nameRace),
  PAUSE_POINT(
      Rank.STATE,
      "a pause at %s",
      site -> site.getTrace().isPausedSwitch(site.index()),
      InterleavingEdits::removePause,
      InterleavingEdits::namePausePoint),
  REUSED_SESSION(
      Rank.STATE,
      "an earlier transaction of the same session",
      site -> site.findBegunTransaction().filter(site.getTrace()::reusesSession).isPresent(),
      InterleavingEdits::moveToNewSession),
  MANY_WRITES(Rank.STATE, "a transaction with many writes"),
  LARGE_TRANSACTION(Rank.STATE, "a transaction with many operations"),
  DEADLOCK(
      Rank.STATE,
      "an abort during a lock wait",
      InterleavingEdits::isDeadlockVictim,
      InterleavingEdits::removeAbort),
  LOCK_WAIT(
      Rank.STATE,
      "a lock wait",
      site -> InterleavingEdits.waitsForLock(site.getTrace(), site.index()),
      InterleavingEdits::removeWait),
  MANY_OPERATIONS(Rank.STATE, "many operations of other transactions"),
  EMPTY_VALUE(
      Rank.STATE,
      "an empty value",
      hasVerb(Verb.PUT).and(site -> site.getStep().request().second().isEmpty()),
      OperationEdits::replaceValue),
  EQUAL_VALUES(
      Rank.STATE,
      "equal or particular values",
      site ->
          site.getTrace().hasAmbiguousValue(site.index())
              && !site.getStep().request().second().isEmpty(),
      OperationEdits::replaceValue),
  LONG_VALUE(
      Rank.STATE,
      "a long value",
      site -> Renaming.hasLongValue(site.getStep()),
      OperationEdits::replaceValue),
  TASK(
      Rank.EVENT,
      "the task %s",
      OperationEdits::isTask,
      OperationEdits::removeStatement,
      site -> site.getStep().request().first()),
  SLEEP(
      Rank.EVENT,
      "elapsed time",
      hasAction(Action.Sleep.class)
          .and(site -> !FaultSites.isOutageWait(site.getTrace(), site.index())),
      OperationEdits::removeStatement),
  BACKGROUND_WORK(Rank.EVENT, "background work"),
  DISCONNECT(
      Rank.EVENT,
      "a disconnect",
      hasAction(Action.Disconnect.class),
      InterleavingEdits::removeDisconnect),
  ABORT(
      Rank.EVENT,
      "an aborted transaction",
      hasVerb(Verb.ROLLBACK)
          .or(site -> Reply.isAborted(site.getStep().reply()))
          .and(Predicate.not(FaultSites::endsLastReader)),
      InterleavingEdits::removeAbort),
  SAVEPOINT(
      Rank.EVENT,
      "a savepoint",
      hasVerb(Verb.SAVEPOINT).or(hasVerb(Verb.ROLLBACKTO)),
      CompositeEdits::removeSavepoint),
  CONDITIONAL_PUT(
      Rank.EVENT, "a conditional put", hasVerb(Verb.PUTIF), CompositeEdits::replaceConditionalPut),
  RANGE_DELETE(
      Rank.EVENT, "a range delete", hasVerb(Verb.DELETERANGE), CompositeEdits::replaceRangeDelete),
  DELETE(Rank.EVENT, "a delete", hasVerb(Verb.DELETE), OperationEdits::replaceWrite),
  SCAN(Rank.EVENT, "a scan", hasEssentialVerb(Verb.SCAN), OperationEdits::replaceScan),
  SCAN_LIMIT(
      Rank.EVENT,
      "a row limit",
      hasScanOption(ScanOptions::hasLimit),
      CompositeEdits::removeScanLimit),
  REVERSE_SCAN(
      Rank.EVENT,
      "reverse order",
      hasScanOption(ScanOptions::isReverse),
      CompositeEdits::removeReversal),
  LOCKING_READ(
      Rank.EVENT,
      "a locking read",
      hasEssentialVerb(Verb.GETFORUPDATE),
      OperationEdits::replaceLockingRead),
  APPEND(Rank.EVENT, "an append", hasEssentialVerb(Verb.APPEND), OperationEdits::replaceWrite),
  READ_ONLY(
      Rank.EVENT,
      "a read-only transaction",
      hasMode(TransactionMode::isReadOnly),
      OperationEdits::removeReadOnly),
  WEAKER_LEVEL(
      Rank.EVENT,
      "a transaction at a weaker level",
      hasMode(mode -> mode.ownModel() != null),
      OperationEdits::removeWeakerLevel),
  ACCESS_PATH(
      Rank.EVENT,
      "another access path than the primary key",
      site -> OperationEdits.hasAccessPath(site.getStep()),
      OperationEdits::removeAccessPath),
  LONG_KEYS(Rank.EVENT, "long keys"),
  THIRD_READER(Rank.CONTEXT, "a further transaction that reads the key"),
  THIRD_WRITER(Rank.CONTEXT, "a further transaction that writes the key"),
  OPEN_TRANSACTION(Rank.CONTEXT, "a further open transaction"),
  THIRD_TRANSACTION(Rank.CONTEXT, "a further commit"),
  EXISTING_KEY(Rank.CONTEXT, "an earlier version of the key"),
  WRITE_OF_KEY(Rank.CONTEXT, "a further write of the key"),
  READ_OF_KEY(Rank.CONTEXT, "a further read of the key"),
  OTHER_KEY(Rank.CONTEXT, "an operation on another key"),
  STATEMENT_FORM(
      Rank.DETAIL,
      "the statement %s",
      site -> OperationEdits.hasVariant(site.getStep()),
      OperationEdits::removeVariant,
      OperationEdits::nameStatement),
  PARTICULAR_KEYS(Rank.DETAIL, "particular keys"),
  USED_PROCESS(Rank.DETAIL, "many earlier operations in the same process"),
  CHANCE(Rank.DETAIL, "a condition that only some replays meet");

  /** A group key holds the faults, and the conditions of the highest other rank. */
  public enum Rank {
    FAULT,
    /** A state that many kinds of statement can produce. The key holds only the first. */
    STATE,
    /** A particular statement or event. The key holds all. */
    EVENT,
    /** A further plain operation. The key holds only the first. */
    CONTEXT,
    /** A property that one bug has in some findings and not in others. */
    DETAIL
  }

  public final Rank rank;
  final String phrase;
  private final Predicate<Site> detector;
  private final Function<Site, List<Edit>> remover;
  private final Function<Site, String> qualifier;

  /**
   * Creates a feature that no single step has. {@link FurtherOperations} finds those that consist
   * of further operations, and the classifier finds the others by experiment.
   */
  WorkloadFeature(Rank rank, String phrase) {
    this(rank, phrase, site -> false, site -> List.of());
  }

  WorkloadFeature(
      Rank rank, String phrase, Predicate<Site> detector, Function<Site, List<Edit>> remover) {
    this(rank, phrase, detector, remover, site -> "");
  }

  WorkloadFeature(
      Rank rank,
      String phrase,
      Predicate<Site> detector,
      Function<Site, List<Edit>> remover,
      Function<Site, String> qualifier) {
    this.rank = rank;
    this.phrase = phrase;
    this.detector = detector;
    this.remover = remover;
    this.qualifier = qualifier;
  }

  private static Predicate<Site> hasVerb(Verb verb) {
    return site -> site.getStep().hasVerb(verb);
  }

  private static Predicate<Site> hasEssentialVerb(Verb verb) {
    return hasVerb(verb).and(site -> !site.isUndone() && !FaultSites.isIncidental(site));
  }

  private static Predicate<Site> hasScanOption(Predicate<ScanOptions> isMatch) {
    return hasVerb(Verb.SCAN).and(site -> isMatch.test(site.getStep().request().getScanOptions()));
  }

  private static Predicate<Site> hasAction(Class<? extends Action> type) {
    return site -> type.isInstance(site.getStep().action());
  }

  private static Predicate<Site> hasMode(Predicate<TransactionMode> isMatch) {
    return hasVerb(Verb.BEGIN)
        .and(site -> isMatch.test(TransactionMode.fromRequest(site.getStep().request())));
  }

  /** Returns the condition that the step at {@code site} supplies by having this feature. */
  Optional<TriggerCondition> detectCondition(Site site) {
    return detector.test(site)
        ? Optional.of(new TriggerCondition(this, qualifier.apply(site)))
        : Optional.empty();
  }

  /**
   * Returns alternative edits that remove this feature at {@code site}; none if it is not there.
   */
  public List<Edit> listRemovals(Site site) {
    return detector.test(site) ? remover.apply(site) : List.of();
  }

  /** Returns whether a replacement that makes this feature unnecessary has reached another bug. */
  public boolean isSpecific() {
    return rank == Rank.FAULT || isVolume() || this == PAUSE_POINT || this == TASK || this == SLEEP;
  }

  /** Returns whether this feature is a number of operations. */
  public boolean isVolume() {
    return this == MANY_WRITES || this == LARGE_TRANSACTION || this == MANY_OPERATIONS;
  }
}
