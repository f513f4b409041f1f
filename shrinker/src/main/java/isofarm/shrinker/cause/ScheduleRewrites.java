package isofarm.shrinker.cause;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import isofarm.shrinker.feature.FaultSites;
import isofarm.shrinker.feature.OperationEdits;
import isofarm.shrinker.phenomenon.Access;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.phenomenon.Phenomenon;
import isofarm.shrinker.phenomenon.Trace;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Edits that test whether a phenomenon is only a special case of a more basic one. */
record ScheduleRewrites(Trace trace, Access write, Access peer) {
  /** A schedule, and the phenomenon that it shows if the hypothesis is true. */
  record ScheduleRewrite(Schedule schedule, Phenomenon phenomenon) {}

  static Optional<ScheduleRewrite> findRewrite(Phenomenon phenomenon, Occurrence occurrence) {
    List<Access> core = occurrence.core();
    return core.size() == 2
        ? new ScheduleRewrites(occurrence.trace(), core.get(0), core.get(1))
            .chooseRewrite(phenomenon)
        : Optional.empty();
  }

  /**
   * Returns each prefix of {@code occurrence} that ends with a change, followed by a reader of its
   * keys.
   */
  static List<Schedule> listObservedPrefixes(Occurrence occurrence, Request begin) {
    Trace trace = occurrence.trace();
    List<Schedule> schedules = new ArrayList<>();
    Set<Request> reads = new LinkedHashSet<>();
    for (int index = 0; index < trace.countSteps(); index++) {
      Step step = trace.getStep(index);
      boolean isWrite = step.isOperation() && step.request().verb().isWrite();
      // After the first write alone, an incorrect read would be a bug without conditions.
      boolean isChange =
          !reads.isEmpty()
              && !step.hasVerb(Verb.BEGIN)
              && (isWrite || !step.isOperation() || step.reply() instanceof Reply.Failure);
      if (isWrite) {
        reads.add(new Request(Verb.GET, step.request().first(), ""));
      }
      if (isChange) {
        ScheduleEditor editor = trace.createEditor();
        IntStream.range(index + 1, trace.countSteps()).forEach(editor::removeStep);
        schedules.add(editor.insertTransaction(index, begin, reads).buildSchedule());
      }
    }
    return schedules;
  }

  /**
   * Returns each prefix that ends with an APPEND after a fault, with a GET in place of that APPEND,
   * which may only have read what the fault had lost. Other prefixes are not observed, because each
   * replay takes a restart.
   */
  static List<Schedule> listAppendsAsReads(Trace trace) {
    return IntStream.range(0, trace.countSteps())
        .dropWhile(index -> !trace.getStep(index).action().startsFault())
        .filter(index -> trace.getStep(index).hasVerb(Verb.APPEND))
        .mapToObj(
            index -> {
              Step append = trace.getStep(index);
              ScheduleEditor editor = trace.createEditor();
              IntStream.range(index + 1, trace.countSteps()).forEach(editor::removeStep);
              return editor
                  .replaceRequest(index, new Request(Verb.GET, append.request().first(), ""))
                  .insertAfter(index, ScheduleEditor.createStep(append.session(), Request.COMMIT))
                  .buildSchedule();
            })
        .toList();
  }

  /** Returns {@code trace} with its faults ended, and then a reader of all written keys. */
  static Schedule addFinalReads(Trace trace, Request begin) {
    int lastIndex = trace.countSteps() - 1;
    ScheduleEditor editor = trace.createEditor();
    FaultSites.listRecoveryActions(trace, trace.countSteps(), List.of(1))
        .forEach(action -> editor.insertAfter(lastIndex, ScheduleEditor.createStep(0, action)));
    List<Request> reads =
        trace.getSteps().stream()
            .filter(step -> step.isOperation() && step.request().verb().isWrite())
            .map(step -> new Request(Verb.GET, step.request().first(), ""))
            .distinct()
            .toList();
    return editor.insertTransaction(lastIndex, begin, reads).buildSchedule();
  }

  /**
   * Replaces a ROLLBACK by a COMMIT and deletes, if its transaction overlaps none of the core and
   * so acts only through the stored data.
   */
  static Optional<Schedule> replaceRollback(Occurrence occurrence, Request begin) {
    Trace trace = occurrence.trace();
    for (Transaction undone : trace.listTransactions()) {
      int index = undone.stepIndexes().getInt(undone.stepIndexes().size() - 1);
      if (trace.getStep(index).hasVerb(Verb.ROLLBACK)
          && occurrence.core().stream()
              .map(Access::transaction)
              .allMatch(core -> core.endIndex() < undone.id() || core.id() > index)) {
        List<Request> deletes =
            undone.operations().stream()
                .map(each -> new Request(Verb.DELETE, each.request().first(), ""))
                .toList();
        return Optional.of(
            trace
                .createEditor()
                .replaceRequest(index, Request.COMMIT)
                .insertTransaction(index, begin, deletes)
                .buildSchedule());
      }
    }
    return Optional.empty();
  }

  /**
   * Adds an update of an unused key to each read-only transaction of a cycle of three or more. An
   * insert could conflict with a gap lock.
   */
  static Optional<Schedule> addWritesToReaders(Occurrence occurrence, Request begin) {
    Trace trace = occurrence.trace();
    List<Integer> commitIndexes =
        occurrence.core().stream()
            .filter(Access::isReadOnly)
            .map(Access::commitIndex)
            .distinct()
            .toList();
    if (occurrence.core().size() <= 4 || commitIndexes.isEmpty()) {
      return Optional.empty();
    }
    ScheduleEditor editor = trace.createEditor();
    for (int index : commitIndexes) {
      Request put = trace.createPut(trace.findUnusedName() + index);
      editor.insertTransaction(-1, begin, List.of(put));
      editor.insertBefore(index, ScheduleEditor.createStep(trace.getStep(index).session(), put));
    }
    return Optional.of(editor.buildSchedule());
  }

  private Optional<ScheduleRewrite> chooseRewrite(Phenomenon phenomenon) {
    return switch (phenomenon) {
      case DIRTY_READ -> replaceDelete();
      case READ_AFTER_SNAPSHOT -> replaceDelete().or(this::delayCommit);
      case CONCURRENT_WRITES -> separateRows();
      case MISSED_OWN_WRITE -> readInNewTransaction(peer.transaction().endIndex());
      case SNAPSHOT_READ -> readInNewTransaction(peer.stepIndex());
      case UNBLOCKED_READ, UNBLOCKED_WRITE ->
          moveWriteToBlocker().or(() -> replaceRead(Phenomenon.UNBLOCKED_OVERWRITE));
      case UNVALIDATED_READ, UNVALIDATED_READ_OF_WRITER ->
          replaceRead(Phenomenon.CONCURRENT_WRITES);
      default -> Optional.empty();
    };
  }

  /** The key may be absent for another reason than the delete. */
  private Optional<ScheduleRewrite> replaceDelete() {
    return write.verb() == Verb.DELETE
        ? createRewrite(
            trace
                .createEditor()
                .replaceRequest(write.stepIndex(), trace.createPut(peer.key()))
                .insertBefore(
                    write.stepIndex(),
                    ScheduleEditor.createStep(
                        write.transaction().session(), new Request(Verb.GET, write.key(), ""))),
            Phenomenon.STALE_READ)
        : Optional.empty();
  }

  /**
   * A write after a row's deletion inserts another row, which some databases prevent only as part
   * of a cycle. That cycle may commit too if each row has its own key.
   */
  private Optional<ScheduleRewrite> separateRows() {
    Request read = new Request(Verb.GET, trace.findUnusedName(), "");
    Step readStep = ScheduleEditor.createStep(write.transaction().session(), read);
    return write.transaction().operations().stream()
        .filter(
            each -> each.reply().equals(Reply.ROW_DELETED) && each.request().coversKey(write.key()))
        .findFirst()
        .flatMap(
            delete ->
                createRewrite(
                    trace
                        .createEditor()
                        .replaceRequest(delete.stepIndex(), trace.createPut(write.key()))
                        .insertBefore(delete.stepIndex(), readStep)
                        .replaceRequest(peer.stepIndex(), trace.createPut(read.first())),
                    Phenomenon.CYCLE));
  }

  /** The read may return the write even before its commit. */
  private Optional<ScheduleRewrite> delayCommit() {
    return createRewrite(
        trace.createEditor().moveStep(write.commitIndex(), peer.replyIndex()),
        Phenomenon.DIRTY_READ);
  }

  /** A new transaction after {@code index} may miss the write too. */
  private Optional<ScheduleRewrite> readInNewTransaction(int index) {
    return createRewrite(
        OperationEdits.moveToNewTransaction(
            trace.createEditor(), trace, peer.transaction(), peer.stepIndex(), index),
        Phenomenon.STALE_READ);
  }

  /** A write in the position of the read may be unprotected too. */
  private Optional<ScheduleRewrite> replaceRead(Phenomenon phenomenon) {
    return createRewrite(
        trace.createEditor().replaceRequest(peer.stepIndex(), trace.createPut(peer.key())),
        phenomenon);
  }

  /** A read that waited may keep its earlier position, and miss its blocker's write too. */
  private Optional<ScheduleRewrite> moveWriteToBlocker() {
    int wakeIndex = peer.replyIndex();
    Transaction blocker = trace.findTransaction(wakeIndex);
    boolean isQueuedBehindRead =
        peer.stepIndex() < write.stepIndex() && write.stepIndex() <= wakeIndex;
    if (blocker == null
        || blocker.id() == peer.transaction().id()
        || trace.findCommitIndex(blocker) != wakeIndex
        || isQueuedBehindRead) {
      return Optional.empty();
    }
    return createRewrite(
        trace
            .createEditor()
            .removeSteps(trace.listStatementSteps(write.stepIndex()))
            .replaceRequest(wakeIndex, Request.COMMIT)
            .insertBefore(
                wakeIndex,
                ScheduleEditor.createStep(blocker.session(), trace.createPut(peer.key()))),
        Phenomenon.SNAPSHOT_READ);
  }

  private static Optional<ScheduleRewrite> createRewrite(
      ScheduleEditor editor, Phenomenon phenomenon) {
    return Optional.of(new ScheduleRewrite(editor.buildSchedule(), phenomenon));
  }
}
