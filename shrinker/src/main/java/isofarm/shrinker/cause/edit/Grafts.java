package isofarm.shrinker.cause.edit;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.phenomenon.Access;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import isofarm.shrinker.cause.phenomenon.Phenomenon;
import isofarm.shrinker.cause.phenomenon.Trace;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Edits that test whether a phenomenon is only a special case of a more basic one. */
public record Grafts(Trace trace, Access write, Access peer) {
  /** A schedule, and the phenomenon that it shows if the hypothesis is true. */
  public record Graft(List<Step> schedule, Phenomenon phenomenon) {}

  public static Optional<Graft> findGraft(Phenomenon phenomenon, Occurrence occurrence) {
    List<Access> core = occurrence.core();
    return core.size() == 2
        ? new Grafts(occurrence.trace(), core.get(0), core.get(1)).chooseGraft(phenomenon)
        : Optional.empty();
  }

  /**
   * Returns each prefix of {@code occurrence} that ends with a change, followed by a reader of its
   * keys.
   */
  public static List<List<Step>> listObservedPrefixes(Occurrence occurrence, Request begin) {
    Trace trace = occurrence.trace();
    List<List<Step>> schedules = new ArrayList<>();
    Set<Request> reads = new LinkedHashSet<>();
    for (int index = 0; index < trace.countSteps(); index++) {
      Step step = trace.getStep(index);
      boolean isWrite = step.isOperation() && step.request().verb().isWrite();
      // After the first write alone, damage would be a bug without needs.
      boolean isChange =
          !reads.isEmpty()
              && !step.hasVerb(Verb.BEGIN)
              && (isWrite || !step.isOperation() || step.reply() instanceof Reply.Failure);
      if (isWrite) {
        reads.add(new Request(Verb.GET, step.request().first(), ""));
      }
      if (isChange) {
        ScheduleEditor editor = new ScheduleEditor(trace);
        IntStream.range(index + 1, trace.countSteps()).forEach(editor::removeStep);
        schedules.add(editor.insertTransaction(index, begin, reads).buildSchedule());
      }
    }
    return schedules;
  }

  private Optional<Graft> chooseGraft(Phenomenon phenomenon) {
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
  private Optional<Graft> replaceDelete() {
    return write.verb() == Verb.DELETE
        ? createGraft(
            new ScheduleEditor(trace)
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
  private Optional<Graft> separateRows() {
    Request read = new Request(Verb.GET, trace.findUnusedName(), "");
    Step readStep = ScheduleEditor.createStep(write.transaction().session(), read);
    return write.transaction().operations().stream()
        .filter(
            each -> each.reply().equals(Reply.ROW_DELETED) && each.request().coversKey(write.key()))
        .findFirst()
        .flatMap(
            delete ->
                createGraft(
                    new ScheduleEditor(trace)
                        .replaceRequest(delete.stepIndex(), trace.createPut(write.key()))
                        .insertBefore(delete.stepIndex(), readStep)
                        .replaceRequest(peer.stepIndex(), trace.createPut(read.first())),
                    Phenomenon.CYCLE));
  }

  /** The read may return the write even before its commit. */
  private Optional<Graft> delayCommit() {
    return createGraft(
        new ScheduleEditor(trace).moveStep(write.commitIndex(), peer.replyIndex()),
        Phenomenon.DIRTY_READ);
  }

  /** A new transaction after {@code index} may miss the write too. */
  private Optional<Graft> readInNewTransaction(int index) {
    return createGraft(
        new ScheduleEditor(trace).moveToNewTransaction(peer.transaction(), peer.stepIndex(), index),
        Phenomenon.STALE_READ);
  }

  /** A write in the position of the read may be unprotected too. */
  private Optional<Graft> replaceRead(Phenomenon phenomenon) {
    return createGraft(
        new ScheduleEditor(trace).replaceRequest(peer.stepIndex(), trace.createPut(peer.key())),
        phenomenon);
  }

  /** A read that waited may keep its earlier position, and miss its blocker's write too. */
  private Optional<Graft> moveWriteToBlocker() {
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
    return createGraft(
        new ScheduleEditor(trace)
            .removeStatement(write.stepIndex())
            .replaceRequest(wakeIndex, Request.COMMIT)
            .insertBefore(
                wakeIndex,
                ScheduleEditor.createStep(blocker.session(), trace.createPut(peer.key()))),
        Phenomenon.SNAPSHOT_READ);
  }

  private static Optional<Graft> createGraft(ScheduleEditor editor, Phenomenon phenomenon) {
    return Optional.of(new Graft(editor.buildSchedule(), phenomenon));
  }
}
