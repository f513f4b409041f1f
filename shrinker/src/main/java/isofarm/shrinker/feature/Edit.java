package isofarm.shrinker.feature;

import isofarm.shrinker.schedule.ScheduleEditor;

/** One proposed change of a schedule. */
public interface Edit {
  void applyEdit(ScheduleEditor editor);
}
