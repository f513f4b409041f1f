package isofarm.shrinker.feature;

import isofarm.base.EnumNames;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import isofarm.shrinker.phenomenon.Trace;
import isofarm.shrinker.schedule.ScheduleEditor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Edits with less concurrency. Each method returns alternatives for one site. */
public final class InterleavingEdits {
  private InterleavingEdits() {}

  static boolean startsRace(Site site) {
    return site.getStep().raced()
        && (site.index() == 0 || !site.getTrace().getStep(site.index() - 1).raced());
  }

  /**
   * Names the outer statement of a race and the first inner one, since later ones mostly witness
   * what that saw. The order is alphabetical, because one race occurs with either as the outer one.
   */
  static String nameRace(Site site) {
    List<Step> steps = site.getTrace().getSteps();
    Step outer = site.getStep();
    Step inner =
        IntStream.range(site.index() + 1, steps.size())
            .takeWhile(index -> steps.get(index - 1).raced())
            .mapToObj(steps::get)
            .min(
                Comparator.comparing((Step step) -> !step.hasVerb(Verb.MAINTAIN))
                    .thenComparing(step -> outer.isOperation() && step.hasVerb(Verb.BEGIN)))
            .orElse(outer);
    if (outer.hasVerb(Verb.MAINTAIN) || inner.hasVerb(Verb.MAINTAIN)) {
      // The window of a task is long, so every kind of statement can fall into it.
      return nameRole(outer.hasVerb(Verb.MAINTAIN) ? outer : inner) + " and a statement";
    }
    return Stream.of(outer, inner)
        .map(InterleavingEdits::nameRole)
        .sorted()
        .collect(Collectors.joining(" and "));
  }

  private static String nameRole(Step step) {
    if (!(step.action() instanceof Request request)) {
      return "fault";
    } else if (request.verb().isOperation()) {
      return request.verb().isWrite() ? "write" : "read";
    }
    return request.verb() == Verb.MAINTAIN
        ? "task " + request.first()
        : EnumNames.formatName(request.verb());
  }

  /** Runs the outer statement of a race before the inner ones, or after them. */
  static List<Edit> removeRace(Site site) {
    int[] racedIndexes =
        IntStream.range(site.index(), site.getTrace().countSteps())
            .takeWhile(index -> site.getTrace().getStep(index).raced())
            .toArray();
    Edit serial = editor -> IntStream.of(racedIndexes).forEach(editor::removeRace);
    return List.of(
        serial,
        editor -> {
          serial.applyEdit(editor);
          editor.moveStep(site.index(), site.index() + racedIndexes.length);
        });
  }

  static String namePausePoint(Site site) {
    return ((Reply.Status) site.getStep().reply()).text().replaceFirst("YIELD *", "");
  }

  /** Resumes at once, starts the statement where it was resumed, or pauses at an earlier point. */
  static List<Edit> removePause(Site site) {
    Trace trace = site.getTrace();
    IntList steps = trace.listStatementSteps(trace.getStatementStart(site.index()));
    int resumePosition = steps.indexOf(site.index()) + 1;
    if (resumePosition == steps.size()) {
      // The statement was never resumed, so the number of its remaining pause points is unknown.
      return List.of(
          editor ->
              IntStream.range(0, trace.countSteps())
                  .filter(index -> trace.getStep(index).session() == site.getStep().session())
                  .filter(
                      index ->
                          trace.getStep(index).hasVerb(Verb.YIELDS)
                              || trace.getStep(index).hasVerb(Verb.RESUME))
                  .forEach(editor::removeStep));
    }
    int resumeIndex = steps.getInt(resumePosition);
    IntList resumes =
        IntArrayList.toList(IntStream.iterate(resumeIndex, steps::contains, index -> index + 1));
    return List.of(
        editor -> editor.moveSteps(resumes, site.index()),
        editor -> editor.moveSteps(steps.subList(0, resumePosition), resumeIndex - 1),
        editor -> editor.moveStep(site.index(), resumeIndex - 1));
  }

  /**
   * During a fault, a statement more likely waits for a node, and during a suspension for that
   * thread.
   */
  static boolean waitsForLock(Trace trace, int index) {
    Step step = trace.getStep(index);
    return step.isBlocked()
        && !step.raced()
        && !step.reply().equals(Reply.CLOSED)
        && trace.listActiveFaults(index).isEmpty()
        && trace.getSteps().subList(index, findReplyIndex(trace, index) + 1).stream()
            .noneMatch(each -> each.action() instanceof Action.ResumeThread);
  }

  /** A waiter that is aborted when its blocker commits is no deadlock victim. */
  static boolean isDeadlockVictim(Site site) {
    Trace trace = site.getTrace();
    return Reply.isAborted(site.getStep().reply())
        && trace.getStep(findReplyIndex(trace, site.index())).isOperation()
        && IntStream.rangeClosed(0, site.index())
            .anyMatch(
                index ->
                    waitsForLock(trace, index) && findReplyIndex(trace, index) >= site.index());
  }

  private static int findReplyIndex(Trace trace, int index) {
    return Math.min(index + trace.getStep(index).delay(), trace.countSteps() - 1);
  }

  /**
   * Releases a blocked step when its reply arrived, while another read takes its snapshot; or
   * removes its transaction, and delays the statements that were queued behind it.
   */
  static List<Edit> removeWait(Site site) {
    Trace trace = site.getTrace();
    Transaction transaction = site.findTransaction();
    if (transaction == null) {
      return List.of();
    }
    int replyIndex = findReplyIndex(trace, site.index());
    IntList queued =
        IntArrayList.toList(
            IntStream.range(site.index() + 1, replyIndex)
                .filter(later -> later + trace.getStep(later).delay() > replyIndex));
    return List.of(
        editor -> {
          editor.moveStep(site.index(), replyIndex);
          if (site.isFirstOperation()) {
            editor.insertBefore(
                site.index(),
                ScheduleEditor.createStep(transaction.session(), site.createPrivateRead()));
          }
        },
        editor -> editor.removeSteps(transaction.stepIndexes()).moveSteps(queued, replyIndex));
  }

  /** Replaces a ROLLBACK by a COMMIT, or a failed statement and its successors by a ROLLBACK. */
  static List<Edit> removeAbort(Site site) {
    Trace trace = site.getTrace();
    Transaction transaction = site.findTransaction();
    int startIndex = trace.getStatementStart(site.index());
    if (transaction == null || trace.findCommitIndex(transaction) < startIndex) {
      return OperationEdits.removeStatement(site); // The transaction had already ended.
    } else if (!(site.getStep().reply() instanceof Reply.Failure)) {
      return List.of(editor -> editor.setRequest(site.index(), Request.COMMIT));
    }
    IntList rest =
        IntArrayList.toList(
            transaction.stepIndexes().intStream().filter(index -> index >= startIndex));
    return List.of(
        editor ->
            editor
                .removeSteps(rest)
                .insertAfter(
                    findReplyIndex(trace, site.index()),
                    ScheduleEditor.createStep(transaction.session(), Request.ROLLBACK)));
  }

  static List<Edit> removeDisconnect(Site site) {
    return List.of(
        editor -> editor.setRequest(site.index(), Request.ROLLBACK),
        editor -> editor.removeStep(site.index()));
  }

  /** During a fault, a used session can serve only to make a timeout expire sooner. */
  static List<Edit> moveToNewSession(Site site) {
    Transaction transaction = site.findBegunTransaction().orElseThrow();
    Edit move =
        editor -> {
          int session = editor.allocateSession();
          transaction
              .stepIndexes()
              .forEach(index -> editor.setSession(index, transaction.session(), session));
          for (int index = transaction.id(); index >= 0; index--) {
            Step step = site.getTrace().getStep(index);
            if (step.session() == transaction.session()
                && (step.hasVerb(Verb.YIELDS) || step.action() instanceof Action.Connect)) {
              editor.insertBefore(
                  transaction.id(), ScheduleEditor.createStep(session, step.action()));
            }
          }
        };
    List<Edit> edits = new ArrayList<>(List.of(move));
    FaultSites.prolongFaults(site.getTrace(), site.index())
        .ifPresent(
            prolongation ->
                edits.add(
                    editor -> {
                      move.applyEdit(editor);
                      prolongation.applyEdit(editor);
                    }));
    return edits;
  }

  /**
   * Gives the transaction at {@code site} a known outcome, or makes it overlap fewer steps. These
   * edits remove no feature, but let other edits succeed.
   */
  public static List<Edit> shortenTransaction(Site site) {
    Trace trace = site.getTrace();
    Transaction transaction = site.findBegunTransaction().orElse(null);
    if (transaction == null) {
      return site.getStep().reply() instanceof Reply.Failure ? removeAbort(site) : List.of();
    }
    IntList indexes = transaction.stepIndexes();
    List<Edit> edits = new ArrayList<>();
    boolean isDisconnected =
        trace.getSteps().stream()
            .anyMatch(
                step ->
                    step.session() == transaction.session()
                        && step.action() instanceof Action.Disconnect);
    if (trace.findCommitIndex(transaction) == trace.countSteps() && !isDisconnected) {
      edits.add(
          editor ->
              editor.insertAfter(
                  trace.countSteps(),
                  ScheduleEditor.createStep(transaction.session(), Request.COMMIT)));
    }
    if (!Trace.isSerial(transaction)) {
      edits.add(editor -> editor.moveSteps(indexes, transaction.id()));
      edits.add(editor -> editor.moveSteps(indexes, indexes.getInt(indexes.size() - 1)));
      if (IntStream.range(transaction.id(), indexes.getInt(1))
          .anyMatch(index -> !trace.getStep(index).hasVerb(Verb.BEGIN))) {
        edits.add(editor -> editor.moveStep(transaction.id(), indexes.getInt(1) - 1));
      }
    }
    return edits;
  }
}
