package isofarm.shrinker.reduction;

import isofarm.shrinker.feature.Edit;
import isofarm.shrinker.feature.Site;
import isofarm.shrinker.feature.WorkloadFeature;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Tries the alternative edits that {@code listEdits} proposes for each step.
 *
 * @param combinesSites whether the first edits of all steps can be applied together
 */
public record EditPass(Function<Site, List<Edit>> listEdits, boolean combinesSites)
    implements ReductionPass {
  /** Where replays are costly, only so many of the alternatives are tried. */
  private static final int COSTLY_ALTERNATIVE_COUNT = 2;

  /** Creates the pass that removes {@code feature}. */
  public EditPass(WorkloadFeature feature) {
    this(feature::listRemovals, true);
  }

  /** Returns {@code recording} after the first edit of every step; nothing if no step has one. */
  public Optional<Schedule> editAllSites(Reduction reduction, Recording recording) {
    List<Site> sites =
        recording.equals(reduction.getCurrent())
            ? reduction.listSites()
            : Site.listSites(Occurrence.fromRecording(recording), reduction.getContext().begin());
    List<Edit> edits =
        sites.stream().flatMap(site -> listEdits.apply(site).stream().limit(1)).toList();
    if (edits.isEmpty()) {
      return Optional.empty();
    }
    ScheduleEditor editor = new ScheduleEditor(recording.schedule());
    for (int index = edits.size() - 1; index >= 0; index--) {
      edits.get(index).applyEdit(editor);
    }
    return Optional.of(editor.buildSchedule());
  }

  @Override
  public void runPass(Reduction reduction) throws InterruptedException {
    if (combinesSites) {
      // Most features are not needed at all, which one replay shows.
      Optional<Schedule> candidate = editAllSites(reduction, reduction.getCurrent());
      if (candidate.isEmpty()
          || (reduction.markEdit(this) && reduction.adoptCandidate(candidate.get()))) {
        return;
      }
    }
    int remainingCount = reduction.getSchedule().isShort() ? reduction.listSites().size() : 0;
    while (remainingCount > 0) {
      List<Edit> edits = listEdits.apply(reduction.listSites().get(remainingCount - 1));
      if (!edits.isEmpty()
          && reduction.markEdit(List.of(this, reduction.getSchedule().getId(remainingCount - 1)))) {
        adoptFirstEdit(
            reduction,
            reduction.getCurrent().isCostly()
                ? edits.stream().limit(COSTLY_ALTERNATIVE_COUNT).toList()
                : edits);
      }
      remainingCount = Math.min(remainingCount - 1, reduction.listSites().size());
    }
  }

  private static void adoptFirstEdit(Reduction reduction, List<Edit> edits)
      throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    var unused =
        reduction.adoptFirstCandidate(
            edits,
            edit -> {
              ScheduleEditor editor = new ScheduleEditor(schedule);
              edit.applyEdit(editor);
              return editor.buildSchedule();
            });
  }
}
