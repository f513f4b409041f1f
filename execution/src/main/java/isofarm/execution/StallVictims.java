package isofarm.execution;

import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Chooses the waiters to cancel in a stall, which may be a deadlock or a hang. */
final class StallVictims {
  private StallVictims() {}

  /**
   * Returns all {@code waiters} but one, latest first, or a sole waiter. A cancellation would hide
   * a hang, so the survivor is the earliest whose key no other waiter holds, or else the earliest.
   */
  static List<Session> chooseVictims(List<Session> waiters, List<Step> steps) {
    List<Session> victims = new ArrayList<>(waiters);
    if (waiters.size() > 1) {
      victims.remove(
          waiters.stream()
              .filter(waiter -> waiter.statement.verb().isOperation())
              .filter(waiter -> waiters.stream().noneMatch(other -> holdsKey(other, waiter, steps)))
              .findFirst()
              .orElse(waiters.get(0)));
    }
    Collections.reverse(victims);
    return victims;
  }

  private static boolean holdsKey(Session holder, Session waiter, List<Step> steps) {
    for (int index = holder.stepIndex - 1; index >= 0 && !holder.equals(waiter); index--) {
      Step step = steps.get(index);
      if (step.session() != holder.number) {
        continue;
      }
      if (step.hasVerb(Verb.BEGIN)) {
        return false;
      } else if (step.isOperation() && AccessSet.haveCommonKey(waiter.statement, step.request())) {
        return true;
      }
    }
    return false;
  }
}
