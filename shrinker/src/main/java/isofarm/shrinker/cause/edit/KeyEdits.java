package isofarm.shrinker.cause.edit;

import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.phenomenon.Trace;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Schedules with other keys, or with other initial contents. */
public final class KeyEdits {
  private KeyEdits() {}

  /** Returns the steps with short keys that start with {@code prefix} and have the same order. */
  public static List<Step> renameKeys(Trace trace, String prefix) {
    NavigableSet<String> keys = new TreeSet<>();
    for (Step step : trace.getSteps()) {
      if (step.isOperation()) {
        keys.add(step.request().first());
        keys.add(step.hasVerb(Verb.SCAN) ? step.request().second() : step.request().first());
      }
    }
    // Numbers from this power of 16 on have equally many hexadecimal digits.
    int firstNumber = 1 << (4 * Integer.toHexString(keys.size()).length());
    UnaryOperator<String> renaming =
        key -> prefix + Integer.toHexString(firstNumber + keys.headSet(key).size());
    ScheduleEditor editor = new ScheduleEditor(trace);
    for (int index = 0; index < trace.countSteps(); index++) {
      if (trace.getStep(index).isOperation()) {
        Request old = trace.getStep(index).request();
        String second = old.verb() == Verb.SCAN ? renaming.apply(old.second()) : old.second();
        editor.replaceRequest(
            index, new Request(old.verb(), renaming.apply(old.first()), second, old.form()));
      }
    }
    return editor.buildSchedule();
  }

  /** Returns the steps with distinct new values. A value that is empty or long keeps its length. */
  public static List<Step> renameValues(Trace trace) {
    ScheduleEditor editor = new ScheduleEditor(trace);
    for (int index = 0; index < trace.countSteps(); index++) {
      Step step = trace.getStep(index);
      if (step.isOperation()
          && step.request().verb().isWrite()
          && !step.request().second().isEmpty()) {
        Request old = step.request();
        String name = "v" + index + "v";
        String value =
            OperationEdits.hasLongValue(old)
                ? name + old.second().substring(name.length())
                : name + Request.ELEMENT_TERMINATOR;
        editor.setRequest(index, new Request(old.verb(), old.first(), value, old.form()));
      }
    }
    return editor.buildSchedule();
  }
}
