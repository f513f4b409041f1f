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
      List<Edit> firstEdits = alternatives.stream().map(edits -> edits.get(0)).toList();
      schedules.add(applyEdits(occurrence, firstEdits));
      // An append shows the order of the writes by itself, whereas a put needs reads for that.
      List<Edit> observedEdits = new ArrayList<>(firstEdits);
      observedEdits.add(editor -> insertReads(occurrence.trace().getSteps(), editor));
      if (occurrence.trace().getSteps().stream().anyMatch(step -> step.hasVerb(Verb.APPEND))) {
        schedules.add(applyEdits(occurrence, observedEdits));
      }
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

  /** Inserts a read of its key before each put and append. */
  private static void insertReads(List<Step> steps, ScheduleEditor editor) {
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (step.hasVerb(Verb.PUT) || step.hasVerb(Verb.APPEND)) {
        Request read = new Request(Verb.GET, step.request().first(), "");
        editor.insertBefore(index, ScheduleEditor.createStep(step.session(), read));
      }
    }
  }

  private static Schedule applyEdits(Occurrence occurrence, List<Edit> edits) {
    ScheduleEditor editor = occurrence.trace().createEditor();
    edits.forEach(edit -> edit.applyEdit(editor));
    return editor.buildSchedule();
  }
}
