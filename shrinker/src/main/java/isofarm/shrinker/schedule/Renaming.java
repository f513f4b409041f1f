package isofarm.shrinker.schedule;

import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Edits that give keys and values short names. */
public final class Renaming {
  private static final int ALPHABET_SIZE = 26;

  /** Longer than any number that the workload writes without padding. */
  private static final int SHORT_VALUE_LENGTH = 12;

  private Renaming() {}

  public static boolean hasLongValue(Step step) {
    return step.isOperation() && hasLongValue(step.request());
  }

  public static boolean hasLongValue(Request request) {
    return request.verb().carriesValue() && request.second().length() > SHORT_VALUE_LENGTH;
  }

  /** Gives each write a distinct new value. A value that is empty or long keeps its length. */
  public static Schedule replaceValues(Schedule schedule, String prefix) {
    PrimitiveIterator.OfInt numbers = IntStream.range(0, schedule.countSteps()).iterator();
    return mapValues(
        schedule,
        old -> {
          if (!old.verb().carriesValue() || old.second().isEmpty()) {
            return old;
          }
          String name = prefix + numbers.nextInt() + "v";
          String rest =
              hasLongValue(old)
                  ? old.second().substring(name.length())
                  : String.valueOf(Request.ELEMENT_TERMINATOR);
          return old.withValue(name + rest);
        });
  }

  /** Returns the keys and scan bounds in bytewise order. */
  public static List<String> listKeys(Schedule schedule) {
    SortedSet<String> keys = new TreeSet<>();
    for (Step step : schedule.getSteps()) {
      if (step.isOperation()) {
        keys.addAll(step.request().listKeys());
      }
    }
    return List.copyOf(keys);
  }

  /**
   * Renames the {@code isSelected} keys to short names. Renaming all keys preserves their order,
   * and therefore the contents of each scan.
   */
  public static Schedule renameKeys(Schedule schedule, Predicate<String> isSelected) {
    List<String> keys = listKeys(schedule);
    List<String> keptKeys = keys.stream().filter(isSelected.negate()).toList();
    Map<String, String> names = new HashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      String name = formatKeyName(index, keys.size());
      if (isSelected.test(keys.get(index)) && !keptKeys.contains(name)) {
        names.put(keys.get(index), name);
      }
    }
    return mapKeys(schedule, names);
  }

  /** Renames all keys to short names with a digit, which the text of a failure masks as a value. */
  public static Schedule numberKeys(Schedule schedule) {
    List<String> keys = listKeys(schedule);
    Map<String, String> names = new HashMap<>();
    keys.forEach(key -> names.put(key, formatNumberedKeyName(names.size(), keys.size())));
    return mapKeys(schedule, names);
  }

  /** Renames all keys to short ones that start with {@code prefix} and have the same order. */
  public static Schedule replaceKeys(Schedule schedule, String prefix) {
    List<String> keys = listKeys(schedule);
    // Numbers from this power of 16 on have equally many hexadecimal digits.
    int firstNumber = 1 << (4 * Integer.toHexString(keys.size()).length());
    Map<String, String> names = new HashMap<>();
    keys.forEach(key -> names.put(key, prefix + Integer.toHexString(firstNumber + names.size())));
    return mapKeys(schedule, names);
  }

  private static Schedule mapKeys(Schedule schedule, Map<String, String> names) {
    return schedule.mapRequests(request -> request.mapKeys(key -> names.getOrDefault(key, key)));
  }

  /**
   * Applies {@code mapping}, and makes each PUTIF expect the new value of the write that it
   * expected.
   */
  private static Schedule mapValues(Schedule schedule, UnaryOperator<Request> mapping) {
    Map<List<String>, String> newValues = new HashMap<>();
    return schedule
        .mapRequests(
            old -> {
              Request mapped = mapping.apply(old);
              newValues.put(List.of(old.first(), old.second()), mapped.second());
              return mapped;
            })
        .mapRequests(
            request ->
                request.verb() == Verb.PUTIF
                    ? request.withExpectedValue(
                        newValues.getOrDefault(
                            List.of(request.first(), request.condition()), request.condition()))
                    : request);
  }

  private static String formatKeyName(int index, int keyCount) {
    return keyCount <= ALPHABET_SIZE
        ? String.valueOf((char) ((keyCount <= "xyz".length() ? 'x' : 'a') + index))
        : formatNumberedKeyName(index, keyCount);
  }

  private static String formatNumberedKeyName(int index, int keyCount) {
    String digits = Integer.toString(index);
    return "k" + "0".repeat(Integer.toString(keyCount - 1).length() - digits.length()) + digits;
  }

  /**
   * Makes the operations that the proof does not cite identical, so that one removal stands for
   * all: uncited keys become one key, and writes become the same PUT.
   */
  public static Schedule unifyUncitedOperations(Recording recording, boolean keepsDeletes) {
    Schedule schedule = recording.schedule();
    List<Unit> operations =
        UnitTree.listUnits(recording).stream()
            .filter(unit -> unit.kind() == Unit.Kind.OPERATION)
            .sorted(Comparator.comparingInt(Unit::getFirstIndex))
            .toList();
    BitSet uncitedIndexes = new BitSet();
    // A cited read must still identify the version before it.
    IntStream.range(1, operations.size())
        .filter(next -> !operations.get(next - 1).isCited() && !operations.get(next).isCited())
        .forEach(next -> uncitedIndexes.set(operations.get(next - 1).getFirstIndex()));
    SortedSet<String> uncitedKeys =
        new TreeSet<>(Comparator.comparingInt(String::length).thenComparing(key -> key));
    uncitedIndexes.stream()
        .forEach(index -> uncitedKeys.add(schedule.getStep(index).request().first()));
    recording.failure().proof().listEvidence().forEach(cited -> uncitedKeys.remove(cited.key()));
    Schedule.Builder builder = schedule.createBuilder();
    for (int index = 0; index < schedule.countSteps(); index++) {
      Step step = schedule.getStep(index);
      if (uncitedIndexes.get(index) && step.request().verb().hasOneKey()) {
        String key = step.request().first();
        key = uncitedKeys.contains(key) ? uncitedKeys.first() : key;
        Request request =
            step.request().verb().isWrite() && !(keepsDeletes && step.hasVerb(Verb.DELETE))
                ? new Request(Verb.PUT, key, "0")
                : new Request(step.request().verb(), key, "");
        step = new Step(step.session(), request, step.reply(), step.delay(), step.raced(), null);
      }
      builder.replaceStep(index, step);
    }
    return builder.build();
  }

  /** Returns the distinct requests that write a value, in release order. */
  public static List<Request> listValueWrites(Schedule schedule) {
    return schedule.getSteps().stream()
        .filter(step -> step.isOperation() && step.request().verb().carriesValue())
        .map(Step::request)
        .distinct()
        .toList();
  }

  /** Numbers the values of the {@code isSelected} writes in release order. */
  public static Schedule renameValues(Schedule schedule, Predicate<Request> isSelected) {
    List<Request> writes = listValueWrites(schedule);
    List<String> keptValues =
        writes.stream().filter(isSelected.negate()).map(Request::second).toList();
    Map<Request, Request> replacements = new LinkedHashMap<>();
    for (int index = 0; index < writes.size(); index++) {
      Request write = writes.get(index);
      String value =
          (index + 1) + (write.verb() == Verb.APPEND ? "" + Request.ELEMENT_TERMINATOR : "");
      if (isSelected.test(write) && !keptValues.contains(value)) {
        replacements.put(write, write.withValue(value));
      }
    }
    return mapValues(schedule, request -> replacements.getOrDefault(request, request));
  }
}
