package isofarm.shrinker.slice;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives the keys of a slice the values that its reads found before its own writes. A failure that
 * needs a particular list otherwise needs every append that built it, and one chance abort among
 * them loses it.
 */
final class InitialValues {
  private InitialValues() {}

  /** Returns {@code slice} after one transaction that puts the initial values of {@code keys}. */
  static Schedule insertInitialValues(Schedule slice, Collection<String> keys) {
    List<Step> steps = slice.getSteps();
    List<Request> puts = new ArrayList<>();
    for (String key : keys) {
      findInitialValue(steps, key).ifPresent(value -> puts.add(new Request(Verb.PUT, key, value)));
    }
    int beginIndex = (int) steps.stream().takeWhile(step -> !step.hasVerb(Verb.BEGIN)).count();
    return TransactionMode.findDefaultBegin(steps)
        .filter(unused -> !puts.isEmpty())
        .map(
            begin ->
                new ScheduleEditor(slice)
                    .insertTransaction(beginIndex - 1, begin, puts)
                    .buildSchedule())
        .orElse(slice);
  }

  private static Optional<String> findInitialValue(List<Step> steps, String key) {
    List<String> written =
        steps.stream()
            .filter(step -> step.isOperation() && step.request().verb().carriesValue())
            .filter(step -> step.request().first().equals(key))
            .map(step -> step.request().second())
            .filter(text -> !text.isEmpty())
            .toList();
    return steps.stream()
        .filter(Step::isOperation)
        .flatMap(step -> streamReadValues(step, key))
        .map(value -> value.substring(0, findFirstElement(value, written)))
        .filter(value -> !value.isEmpty())
        .max(Comparator.comparingInt(String::length));
  }

  /** Returns the value of {@code key} that {@code step} has read, if it has read one. */
  static Stream<String> streamReadValues(Step step, String key) {
    if (step.reply() instanceof Reply.Rows rows) {
      List<String> cells = rows.keysAndValues();
      return IntStream.range(0, cells.size() / 2)
          .filter(row -> cells.get(2 * row).equals(key))
          .mapToObj(row -> cells.get(2 * row + 1));
    }
    if (!(step.reply() instanceof Reply.Value value) || !step.request().first().equals(key)) {
      return Stream.empty();
    } else if (step.hasVerb(Verb.PUTIF)) {
      return value.equals(Reply.MATCHED) ? Stream.of(step.request().condition()) : Stream.empty();
    }
    return Stream.of(value.text());
  }

  /** Returns the index of the first of {@code elements} in {@code value}, or else its length. */
  private static int findFirstElement(String value, List<String> elements) {
    return elements.stream()
        .mapToInt(value::lastIndexOf)
        .filter(index -> index >= 0)
        .min()
        .orElse(value.length());
  }
}
