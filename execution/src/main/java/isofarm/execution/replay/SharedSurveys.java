package isofarm.execution.replay;

import static java.util.Objects.requireNonNull;

import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Surveys the hundreds of preemptions of an unreduced finding in a few replays. A survey for each,
 * with all earlier ones in effect, would take quadratic time.
 *
 * <p>A step can reach its location only because of an earlier suspension. So each pass observes the
 * preemptions whose steps have not yet reached the functions of their stacks, while all others
 * suspend their threads.
 */
final class SharedSurveys {
  /** So many preemptions each get a survey of their own. */
  static final int MAX_SINGLE_COUNT = 4;

  private static final int MAX_PASS_COUNT = 4;

  /** Bounds the memory of each survey. Higher ranks wrap around. */
  private static final int MAX_POINT_COUNT = 64;

  private final Surveyor surveyor;
  private final List<Step> steps;
  private final Map<Integer, Survey> surveysByIndex = new HashMap<>();

  SharedSurveys(Surveyor surveyor, List<Step> schedule) {
    this.surveyor = surveyor;
    steps = new ArrayList<>(schedule);
  }

  /** Returns by step index the points that are most similar to each of {@code suspensions}. */
  Map<Integer, Survey> surveySuspensions(List<Suspension> suspensions) throws InterruptedException {
    List<Suspension> unmatched = suspensions;
    for (int count = 0; count < MAX_PASS_COUNT && unmatched.size() > MAX_SINGLE_COUNT; count++) {
      int earlierCount = unmatched.size();
      unmatched = runPass(unmatched);
      if (unmatched.size() == earlierCount) {
        break;
      }
    }
    // A finding ends with its failure, so the last preemptions matter most.
    int firstSingle = Math.max(0, unmatched.size() - MAX_SINGLE_COUNT);
    unmatched.subList(0, firstSingle).forEach(this::movePreemption);
    for (Suspension suspension : unmatched.subList(firstSingle, unmatched.size())) {
      storeSurvey(suspension, surveyor.surveyStep(steps, suspension));
      movePreemption(suspension);
    }
    return surveysByIndex;
  }

  /** Returns those of {@code observed} whose steps have not reached their functions. */
  private List<Suspension> runPass(List<Suspension> observed) throws InterruptedException {
    Iterator<Survey> surveys = surveyor.surveySteps(steps, observed).iterator();
    List<Suspension> unmatched = new ArrayList<>();
    for (Suspension suspension : observed) {
      if (reachesFunctions(storeSurvey(suspension, surveys.next()), suspension.preempt())) {
        movePreemption(suspension);
      } else {
        unmatched.add(suspension);
      }
    }
    return unmatched;
  }

  private Survey storeSurvey(Suspension suspension, Survey survey) {
    Survey similar = survey.keepSimilarPoints(suspension.preempt(), MAX_POINT_COUNT);
    surveysByIndex.put(suspension.index(), similar);
    return similar;
  }

  private void movePreemption(Suspension suspension) {
    Action.Preempt point =
        requireNonNull(surveysByIndex.get(suspension.index()))
            .choosePoint(suspension.preempt().withMove(Action.Preempt.Move.SIMILAR, 1));
    steps.set(suspension.index(), new Step(0, point, Reply.OK, 0));
  }

  /** A stack of a JVM has no callers unless a survey has recorded it. */
  private static boolean reachesFunctions(Survey survey, Action.Preempt preempt) {
    List<String> expected = preempt.stack().stream().map(PreemptionSteps::nameFrame).toList();
    return survey.points().stream()
        .anyMatch(
            point ->
                point.stack().size() >= expected.size()
                    && IntStream.range(0, expected.size())
                        .allMatch(
                            index ->
                                PreemptionSteps.nameFrame(point.stack().get(index))
                                    .equals(expected.get(index))));
  }
}
