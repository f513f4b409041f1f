package isofarm.shrinker.phenomenon;

import isofarm.execution.replay.Replay;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.Oracle;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds a {@link Phenomenon} in a trace. */
public record PhenomenonDetector(SnapshotTime snapshotTime) {
  /** When a build takes the snapshot of a transaction. The protocol permits each. */
  public enum SnapshotTime {
    BEGIN,
    FIRST_REQUEST,
    FIRST_REPLY
  }

  private static final Comparator<Access> GRANT_ORDER =
      Comparator.comparingInt(Access::replyIndex).thenComparingInt(Access::stepIndex);

  /** Returns whether detectors with different snapshot times can disagree on {@code phenomenon}. */
  public static boolean dependsOnSnapshotTime(Phenomenon phenomenon) {
    return switch (phenomenon) {
      case CONCURRENT_WRITES, READ_AFTER_SNAPSHOT, UNVALIDATED_READ, UNVALIDATED_READ_OF_WRITER ->
          true;
      default -> false;
    };
  }

  /** They agree on {@code trace} unless two of its transactions overlap. */
  public static boolean dependsOnSnapshotTime(Trace trace) {
    int latestEndIndex = -1;
    for (Transaction transaction : trace.listTransactions()) {
      if (transaction.id() <= latestEndIndex) {
        return true;
      }
      latestEndIndex = Math.max(latestEndIndex, transaction.endIndex());
    }
    return false;
  }

  public Oracle createOracle(Phenomenon phenomenon) {
    return new PhenomenonOracle(this, phenomenon, id -> true);
  }

  /** {@code isRelevantId} tests the step identifier of a transaction's BEGIN. */
  private record PhenomenonOracle(
      PhenomenonDetector detector, Phenomenon phenomenon, IntPredicate isRelevantId)
      implements Oracle {
    @Override
    public Optional<Recording> matchTrace(Schedule schedule, Replay trace) {
      Schedule recorded = schedule.mapReplay(trace);
      return detector
          .findOccurrence(
              phenomenon,
              new Trace(recorded),
              core ->
                  core.stream()
                      .mapToInt(access -> recorded.getId(access.transaction().id()))
                      .allMatch(isRelevantId))
          .map(occurrence -> occurrence.toRecording(phenomenon));
    }

    @Override
    public Oracle restrictTo(Recording reference) {
      return new PhenomenonOracle(detector, phenomenon, reference.listCitedIds()::contains);
    }
  }

  /** Returns the occurrence of {@code phenomenon} whose accesses complete first. */
  public Optional<Occurrence> findOccurrence(Phenomenon phenomenon, Trace trace) {
    return findOccurrence(phenomenon, trace, core -> true);
  }

  /** Considers only the occurrences whose core {@code isRelevant}. */
  public Optional<Occurrence> findOccurrence(
      Phenomenon phenomenon, Trace trace, Predicate<List<Access>> isRelevant) {
    Stream<List<Access>> cores =
        switch (phenomenon) {
          case CYCLE -> new ConflictGraph(trace).findShortestCycle().stream();
          case FRACTURED_READ ->
              new ConflictGraph(trace)
                  .findShortestCycle().stream()
                      .filter(cycle -> ConflictGraph.countAntiDependencies(cycle) < 2);
          default ->
              trace.listKeyHistories().stream()
                  .flatMap(history -> streamPairs(phenomenon, trace, history));
        };
    return cores
        .filter(core -> isRelevant.test(core) && !isPermitted(phenomenon, trace, core))
        .map(core -> new Occurrence(trace, core))
        .min(Comparator.comparingInt(Occurrence::findEndIndex));
  }

  /** Of a pair, only the mode of the access that conflicts with the write matters. */
  private static boolean isPermitted(Phenomenon phenomenon, Trace trace, List<Access> core) {
    return core.stream()
        .skip(core.size() == 2 ? 1 : 0)
        .map(access -> trace.getStep(access.transaction().id()))
        .filter(TransactionMode::hasOptions)
        .anyMatch(begin -> phenomenon.isPermittedIn(TransactionMode.fromRequest(begin.request())));
  }

  /** Returns pairs of a write and the access that conflicts with it. */
  private Stream<List<Access>> streamPairs(Phenomenon phenomenon, Trace trace, KeyHistory history) {
    List<Access> reads = history.getReads();
    List<Access> writes = history.getWrites();
    return switch (phenomenon) {
      case UNBLOCKED_OVERWRITE ->
          joinAccesses(writes, writes, (first, second) -> isUnblocked(trace, first, second));
      case UNBLOCKED_READ ->
          joinAccesses(writes, reads, (write, read) -> isUnblocked(trace, write, read));
      case UNBLOCKED_WRITE ->
          joinAccesses(writes, reads, (write, read) -> isUnblocked(trace, read, write));
      case DIRTY_READ ->
          joinObserved(
              history,
              (write, read) ->
                  !KeyHistory.isVisible(write, read) || history.isIntermediate(write, read));
      case CONCURRENT_WRITES ->
          joinAccesses(
              writes,
              writes,
              (write, peer) ->
                  commitsDuring(write, peer)
                      && (!racesSnapshot(trace, write, peer)
                          || reads.stream()
                              .filter(peer::sharesTransaction)
                              .anyMatch(read -> history.missesWrite(read, write))));
      case CORRUPT_READ -> reads.stream().filter(history::isCorrupt).map(List::of);
      case MISSED_OWN_WRITE ->
          joinAccesses(
              writes,
              reads,
              (write, read) ->
                  write.sharesTransaction(read)
                      && write.stepIndex() < read.stepIndex()
                      && history
                          .streamExplanations(read, write)
                          .noneMatch(read::sharesTransaction));
      case STALE_READ ->
          joinMissed(history, (write, read) -> write.isCommittedBefore(read.transaction().id()));
      case READ_AFTER_SNAPSHOT ->
          joinObserved(
              history,
              (write, read) -> commitsDuring(write, read) && !racesSnapshot(trace, write, read));
      case SNAPSHOT_READ ->
          joinMissed(
              history,
              (write, read) ->
                  read.isCommitted() && write.isCommittedBefore(read.replyIndex() + 1));
      case UNVALIDATED_READ_OF_WRITER ->
          joinMissed(history, (write, read) -> commitsDuring(write, read) && !read.isReadOnly());
      case UNVALIDATED_READ -> joinMissed(history, this::commitsDuring);
      case CYCLE, FRACTURED_READ -> Stream.empty();
    };
  }

  /**
   * Returns whether {@code write} committed between the snapshot and the commit of {@code peer}.
   */
  private boolean commitsDuring(Access write, Access peer) {
    return write.isCommitted()
        && peer.isCommitted()
        && !write.sharesTransaction(peer)
        && getSnapshotIndex(peer) < write.transaction().endIndex()
        && write.transaction().endIndex() <= peer.transaction().endIndex();
  }

  /** Returns whether the commit of {@code write} and the snapshot may have run in either order. */
  private boolean racesSnapshot(Trace trace, Access write, Access peer) {
    int snapshotIndex = getSnapshotIndex(peer);
    int firstIndex = Math.min(snapshotIndex, write.commitIndex());
    Step first = trace.getStep(firstIndex);
    return first.raced()
        && firstIndex + first.delay() >= Math.max(snapshotIndex, write.commitIndex());
  }

  private int getSnapshotIndex(Access access) {
    return switch (snapshotTime) {
      case BEGIN -> access.transaction().id();
      case FIRST_REQUEST -> access.transaction().operations().get(0).stepIndex();
      case FIRST_REPLY -> access.firstReplyIndex();
    };
  }

  /** A holder that the target aborts may have lost its locks earlier, as under wound-wait. */
  private static boolean isUnblocked(Trace trace, Access holder, Access requester) {
    return !holder.sharesTransaction(requester)
        && GRANT_ORDER.compare(holder, requester) < 0
        && requester.replyIndex() < holder.commitIndex()
        && holder
            .transaction()
            .stepIndexes()
            .intStream()
            .filter(index -> index > requester.replyIndex())
            .mapToObj(trace::getStep)
            .anyMatch(
                step -> !step.hasVerb(Verb.ROLLBACK) && !(step.reply() instanceof Reply.Failure));
  }

  private static Stream<List<Access>> joinMissed(
      KeyHistory history, BiPredicate<Access, Access> isMatch) {
    return joinAccesses(
        history.getWrites(),
        history.getReads(),
        isMatch.and((write, read) -> history.missesWrite(read, write)));
  }

  private static Stream<List<Access>> joinObserved(
      KeyHistory history, BiPredicate<Access, Access> isMatch) {
    return history.getReads().stream()
        .flatMap(read -> joinAccesses(history.listObservedWrites(read), List.of(read), isMatch));
  }

  private static Stream<List<Access>> joinAccesses(
      List<Access> writes, List<Access> peers, BiPredicate<Access, Access> isMatch) {
    return peers.stream()
        .flatMap(
            peer ->
                writes.stream()
                    .filter(write -> isMatch.test(write, peer))
                    .map(write -> List.of(write, peer)));
  }
}
