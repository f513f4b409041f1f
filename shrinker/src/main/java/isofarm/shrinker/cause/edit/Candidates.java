package isofarm.shrinker.cause.edit;

import isofarm.history.step.Step;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import isofarm.shrinker.cause.phenomenon.Trace;
import java.util.ArrayList;
import java.util.List;

/** Collects edited copies of one occurrence's schedule. Each is one experiment. */
final class Candidates {
  private final Occurrence occurrence;
  private final List<ScheduleEditor> editors = new ArrayList<>();

  Candidates(Occurrence occurrence) {
    this.occurrence = occurrence;
  }

  Occurrence getOccurrence() {
    return occurrence;
  }

  Trace getTrace() {
    return occurrence.trace();
  }

  /** Adds an unchanged copy, and returns its editor. */
  ScheduleEditor addCandidate() {
    ScheduleEditor editor = new ScheduleEditor(getTrace());
    editors.add(editor);
    return editor;
  }

  List<List<Step>> buildSchedules() {
    return editors.stream().map(ScheduleEditor::buildSchedule).toList();
  }
}
