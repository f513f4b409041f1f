package isofarm.cli.sql;

import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import java.util.List;

/** Runs schedules that are written as lines of the form {@code SESSION REQUEST}. */
final class Schedules {
  /** Session 2 closes a lock cycle; each session has written one row. */
  static final String DEADLOCK =
      """
      1 BEGIN read-committed
      1 PUT x 1
      1 PUT y 2
      1 COMMIT
      1 BEGIN read-committed
      2 BEGIN read-committed
      1 PUT x 3
      2 PUT y 4
      1 PUT y 5
      2 PUT x 6
      1 COMMIT
      3 BEGIN read-committed
      3 SCAN a z
      3 COMMIT
      """;

  private Schedules() {}

  static List<Step> parseSteps(String lines) {
    return lines.lines().map(Schedules::parseStep).toList();
  }

  private static Step parseStep(String line) {
    List<String> words = List.of(line.split(" "));
    Request request = Request.parseWords(words.subList(1, words.size()), 0);
    return new Step(Integer.parseInt(words.get(0)), request, Reply.OK, 0);
  }

  /** Returns the recorded steps, with their SQL. */
  static List<Step> runSchedule(Instance instance, String lines) throws InterruptedException {
    return runSchedule(instance, parseSteps(lines));
  }

  static List<Step> runSchedule(Instance instance, List<Step> steps) throws InterruptedException {
    return ScheduleReplay.attachSql(
        instance, ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE).steps());
  }
}
