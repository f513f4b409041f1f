package isofarm.shrinker.cause;

import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.Optional;

/** Edits that test whether a phenomenon is only a special case of a more basic one. */
final class Grafts {
  /** A schedule, and the phenomenon that it shows if the hypothesis is true. */
  record Graft(List<Step> schedule, Phenomenon phenomenon) {}

  private Grafts() {}

  static Optional<Graft> findGraft(Phenomenon phenomenon, Occurrence occurrence) {
    if (occurrence.core().size() != 2) {
      return Optional.empty();
    }
    Access write = occurrence.core().get(0);
    Access peer = occurrence.core().get(1);
    ScheduleEditor editor = new ScheduleEditor(occurrence.trace());
    Request put = new Request(Verb.PUT, peer.key(), "graft" + Request.ELEMENT_TERMINATOR);
    Optional<Graft> withoutDelete =
        write.verb() == Verb.DELETE
            ? createGraft(
                new ScheduleEditor(occurrence.trace()).replaceRequest(write.stepIndex(), put),
                Phenomenon.STALE_READ)
            : Optional.empty();
    Transaction blocker = occurrence.trace().findTransaction(peer.replyIndex());
    if (phenomenon == Phenomenon.UNBLOCKED_WRITE
        && blocker != null
        && blocker.id() != peer.transaction().id()
        && peer.replyIndex() < write.stepIndex()) {
      // A read that waited may keep its earlier position, and miss the blocker's write too.
      return createGraft(
          editor
              .removeStatement(write.stepIndex())
              .insertBefore(peer.replyIndex(), ScheduleEditor.createStep(blocker.session(), put)),
          Phenomenon.SNAPSHOT_READ);
    }
    return switch (phenomenon) {
      // The key may be absent for another reason than the delete.
      case DIRTY_READ -> withoutDelete;
      // The read may return the write even before its commit.
      case READ_AFTER_SNAPSHOT ->
          withoutDelete.or(
              () ->
                  createGraft(
                      editor.moveStep(write.commitIndex(), peer.replyIndex()),
                      Phenomenon.DIRTY_READ));
      // Other transactions may miss the write too, after its commit.
      case MISSED_OWN_WRITE ->
          createGraft(
              editor.moveToNewTransaction(
                  peer.transaction(), peer.stepIndex(), peer.transaction().endIndex()),
              Phenomenon.STALE_READ);
      // A new transaction may miss the write too.
      case SNAPSHOT_READ ->
          createGraft(
              editor.moveToNewTransaction(peer.transaction(), peer.stepIndex(), peer.stepIndex()),
              Phenomenon.STALE_READ);
      // A write in the position of the read may be unprotected too.
      case UNBLOCKED_READ, UNBLOCKED_WRITE ->
          createGraft(editor.replaceRequest(peer.stepIndex(), put), Phenomenon.UNBLOCKED_OVERWRITE);
      case UNVALIDATED_READ_OF_WRITER, UNVALIDATED_READ ->
          createGraft(editor.replaceRequest(peer.stepIndex(), put), Phenomenon.CONCURRENT_WRITES);
      default -> Optional.empty();
    };
  }

  private static Optional<Graft> createGraft(ScheduleEditor editor, Phenomenon phenomenon) {
    return Optional.of(new Graft(editor.buildSchedule(), phenomenon));
  }
}
