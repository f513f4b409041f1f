package isofarm.shrinker.feature;

import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Builds the schedules in which plainer statements replace those that need an optional feature. */
public final class StatementReplacements {
  /** The features that a build need not have. A scan loses its options before it is replaced. */
  private static final List<WorkloadFeature> OPTIONAL_FEATURES =
      List.of(
          WorkloadFeature.PAUSE_POINT,
          WorkloadFeature.TASK,
          WorkloadFeature.SAVEPOINT,
          WorkloadFeature.CONDITIONAL_PUT,
          WorkloadFeature.RANGE_DELETE,
          WorkloadFeature.DELETE,
          WorkloadFeature.SCAN_LIMIT,
          WorkloadFeature.REVERSE_SCAN,
          WorkloadFeature.SCAN,
          WorkloadFeature.LOCKING_READ,
          WorkloadFeature.APPEND,
          WorkloadFeature.READ_ONLY);

  private StatementReplacements() {}

  /**
   * Returns the schedule with all steps replaced for which {@code isReplaced} holds. For a short
   * schedule, each way to replace one of them follows.
   */
  public static List<Schedule> listReplacements(
      Occurrence occurrence, Request begin, Predicate<Step> isReplaced) {
    List<List<Edit>> alternatives =
        Site.listSites(occurrence, begin).stream()
            .filter(site -> site.getStep().isRequest() && isReplaced.test(site.getStep()))
            .map(StatementReplacements::listEdits)
            .filter(edits -> !edits.isEmpty())
            .toList();
    List<Schedule> schedules = new ArrayList<>();
    if (!alternatives.isEmpty()) {
      schedules.add(
          applyEdits(occurrence, alternatives.stream().map(edits -> edits.get(0)).toList()));
    }
    if (occurrence.trace().getSchedule().isShort()) {
      alternatives.stream()
          .flatMap(List::stream)
          .forEach(edit -> schedules.add(applyEdits(occurrence, List.of(edit))));
    }
    return schedules;
  }

  /** A statement outside the failure's core has no replacement, but can be removed. */
  private static List<Edit> listEdits(Site site) {
    List<Edit> edits = new ArrayList<>();
    OPTIONAL_FEATURES.forEach(feature -> edits.addAll(feature.listRemovals(site)));
    if (!site.getStep().hasVerb(Verb.BEGIN)) {
      edits.addAll(OperationEdits.removeStatement(site));
    }
    return edits;
  }

  private static Schedule applyEdits(Occurrence occurrence, List<Edit> edits) {
    ScheduleEditor editor = occurrence.trace().createEditor();
    edits.forEach(edit -> edit.applyEdit(editor));
    return editor.buildSchedule();
  }
}
