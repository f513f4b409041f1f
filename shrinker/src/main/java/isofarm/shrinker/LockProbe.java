package isofarm.shrinker;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Schedule;
import java.util.List;
import java.util.Optional;

/** Tells two-phase locking from multi-version concurrency control with one short schedule. */
final class LockProbe {
  private static final String KEY = "probe";
  private static final Reply VALUE = new Reply.Value("1");

  private LockProbe() {}

  /** Returns whether a plain read waits for an uncommitted write and then returns it. */
  static boolean doReadsWait(Reduction source) throws InterruptedException {
    Optional<Request> begin =
        source.getSchedule().getSteps().stream()
            .map(Step::request)
            .filter(request -> request.verb() == Verb.BEGIN)
            .findFirst();
    Schedule probe =
        Schedule.fromSteps(
            List.of(
                new Step(1, begin.orElseThrow(), Reply.OK, 0),
                new Step(1, new Request(Verb.PUT, KEY, "1"), Reply.OK, 0),
                new Step(2, begin.orElseThrow(), Reply.OK, 0),
                new Step(2, new Request(Verb.GET, KEY, ""), VALUE, 1),
                new Step(1, Request.COMMIT, Reply.OK, 0),
                new Step(2, Request.COMMIT, Reply.OK, 0)));
    Recording current = source.getCurrent();
    ReplayMatcher hasWaitingRead =
        (schedule, replay) ->
            replay.steps().stream()
                .filter(step -> step.isBlocked() && step.reply().equals(VALUE))
                .findFirst()
                .map(step -> current);
    return source.forkReduction(current, hasWaitingRead).testCandidate(probe).isPresent();
  }
}
