package isofarm.shrinker.feature;

import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The edits that remove one preemption. */
final class PreemptionEdits {
  private PreemptionEdits() {}

  static String nameLocation(Site site) {
    return PreemptionSteps.nameFunction((Action.Preempt) site.getStep().action());
  }

  /**
   * Runs the suspended statement before the steps of the suspension, or after them. A preemption
   * that follows the resumption then starts in that statement.
   */
  static List<Edit> removePreemption(Site site) {
    List<Step> steps = site.getTrace().getSteps();
    List<Suspension> suspensions = Suspension.listSuspensions(steps);
    Suspension removed =
        suspensions.stream().filter(each -> each.index() == site.index()).findFirst().orElseThrow();
    int endIndex = removed.endIndex();
    Optional<Suspension> next =
        suspensions.stream().filter(each -> each.anchorIndex() == endIndex).findFirst();
    Edit removal =
        editor -> {
          editor.removeStep(removed.index());
          if (endIndex < steps.size()) {
            editor.removeStep(endIndex);
          }
        };
    List<Edit> edits = new ArrayList<>();
    edits.add(
        editor -> {
          removal.applyEdit(editor);
          next.ifPresent(each -> moveSuspension(editor, steps, each, removed));
        });
    int anchorIndex = removed.anchorIndex();
    if (anchorIndex >= 0
        && anchorIndex == removed.originIndex()
        && steps.get(anchorIndex).isBlocked()) {
      edits.add(
          editor -> {
            removal.applyEdit(editor);
            editor.moveStep(anchorIndex, endIndex);
          });
    }
    return edits;
  }

  /** Starts {@code moved} where {@code removed} did, unless its id is in use there. */
  private static void moveSuspension(
      ScheduleEditor editor, List<Step> steps, Suspension moved, Suspension removed) {
    boolean isIdFree =
        steps.subList(removed.index() + 1, moved.index()).stream()
            .noneMatch(step -> step.action().equals(new Action.ResumeThread(moved.preempt().id())));
    if (isIdFree) {
      editor.moveStep(moved.index(), removed.index());
    }
  }
}
