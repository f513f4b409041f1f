package isofarm.shrinker.retest;

import isofarm.execution.replay.Replay;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a late commit from a lost one. It repeats the last transaction of a {@link SerialRun},
 * which only reads, at doubling intervals for one {@code statement_timeout}.
 */
final class LagProbe {
  private static final int READ_COUNT = 7;

  private final Schedule schedule;
  private final int timeoutMillis;

  LagProbe(Schedule serial, Duration statementTimeout) {
    timeoutMillis = (int) Math.min(Integer.MAX_VALUE, statementTimeout.toMillis());
    List<Step> steps = new ArrayList<>(serial.getSteps().stream().filter(Step::isRequest).toList());
    int beginIndex =
        steps.stream().map(step -> step.request().verb()).toList().lastIndexOf(Verb.BEGIN);
    List<Step> reader = List.copyOf(steps.subList(beginIndex, steps.size()));
    int elapsedMillis = 0;
    for (int shift = READ_COUNT - 1; shift >= 0; shift--) {
      steps.add(
          new Step(0, new Action.Sleep((timeoutMillis >> shift) - elapsedMillis), Reply.OK, 0));
      steps.addAll(reader);
      elapsedMillis = timeoutMillis >> shift;
    }
    schedule = Schedule.fromSteps(steps);
  }

  Schedule getSchedule() {
    return schedule;
  }

  /**
   * Returns twice the time after which a result of {@code replay} last changed, and at most the
   * timeout. Returns 0 if none changed.
   */
  int estimateLagMillis(Replay replay) {
    Map<String, Reply> repliesByKey = new HashMap<>();
    long elapsedMillis = 0;
    long lagMillis = 0;
    for (Step step : replay.steps()) {
      if (step.action() instanceof Action.Sleep sleep) {
        elapsedMillis += sleep.millis();
      } else if (step.hasVerb(Verb.GET) && !(step.reply() instanceof Reply.Failure)) {
        Reply previous = repliesByKey.put(step.request().first(), step.reply());
        lagMillis = previous == null || previous.equals(step.reply()) ? lagMillis : elapsedMillis;
      }
    }
    return (int) Math.min(timeoutMillis, 2 * lagMillis);
  }
}
