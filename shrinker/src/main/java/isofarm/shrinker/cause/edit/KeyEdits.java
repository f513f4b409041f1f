package isofarm.shrinker.cause.edit;

import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.phenomenon.Access;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import isofarm.shrinker.cause.phenomenon.Trace;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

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

  /**
   * Returns the schedule after a transaction that creates each key which a scan of the core did not
   * return and a concurrent transaction inserted; or nothing if there is no such key.
   */
  public static Optional<List<Step>> preloadPhantoms(Occurrence occurrence, Request begin) {
    List<Access> core = occurrence.core();
    List<Access> scans =
        core.stream()
            .filter(scan -> scan.verb() == Verb.SCAN && scan.value() == null)
            .filter(scan -> core.stream().anyMatch(write -> isConcurrentInsert(write, scan)))
            .toList();
    return scans.isEmpty()
        ? Optional.empty()
        : Optional.of(preloadKeys(occurrence.trace(), begin, scans.stream().map(Access::key)));
  }

  /** Returns the schedule after a transaction that writes {@code keys}. */
  public static List<Step> preloadKeys(Trace trace, Request begin, Stream<String> keys) {
    return new ScheduleEditor(trace)
        .insertTransaction(-1, begin, keys.distinct().map(trace::createPut).toList())
        .buildSchedule();
  }

  private static boolean isConcurrentInsert(Access write, Access scan) {
    return write.verb().isWrite()
        && write.value() != null
        && write.key().equals(scan.key())
        && !write.sharesTransaction(scan)
        && !write.isCommittedBefore(scan.transaction().id());
  }
}
