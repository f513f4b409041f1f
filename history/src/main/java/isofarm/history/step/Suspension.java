package isofarm.history.step;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The steps during which one thread is suspended.
 *
 * @param anchorIndex the step during which the thread is suspended, or -1 if no step precedes
 * @param originIndex that step too, unless it resumes a thread; then the origin of that suspension
 * @param index the step {@code preempt}
 * @param endIndex its {@link Action.ResumeThread}, or the step count if it has none
 */
public record Suspension(
    Action.Preempt preempt, int anchorIndex, int originIndex, int index, int endIndex) {
  /** Returns the suspensions of {@code steps} in the order of their starts. */
  public static List<Suspension> listSuspensions(List<Step> steps) {
    List<Suspension> suspensions = new ArrayList<>();
    Map<Integer, Integer> positionsById = new HashMap<>();
    int anchorIndex = -1;
    int originIndex = -1;
    for (int index = 0; index < steps.size(); index++) {
      Action action = steps.get(index).action();
      if (action instanceof Action.Preempt preempt) {
        positionsById.put(preempt.id(), suspensions.size());
        suspensions.add(new Suspension(preempt, anchorIndex, originIndex, index, steps.size()));
        continue;
      }
      anchorIndex = index;
      originIndex = index;
      Integer position =
          action instanceof Action.ResumeThread resume ? positionsById.remove(resume.id()) : null;
      if (position != null) {
        Suspension open = suspensions.get(position);
        originIndex = open.originIndex;
        suspensions.set(
            position,
            new Suspension(open.preempt, open.anchorIndex, open.originIndex, open.index, index));
      }
    }
    return suspensions;
  }

  /** Returns the steps before which a transaction is open or a thread is suspended. */
  public static BitSet findOpenIndexes(List<Step> steps, Transactions transactions) {
    BitSet open = new BitSet();
    for (Transaction transaction : transactions.listTransactions()) {
      // A kill leaves a transaction without an end.
      int lastIndex = transaction.stepIndexes().getInt(transaction.stepIndexes().size() - 1);
      open.set(transaction.id() + 1, lastIndex + 1);
    }
    for (Suspension suspension : listSuspensions(steps)) {
      open.set(suspension.anchorIndex() + 1, suspension.endIndex() + 1);
    }
    return open;
  }

  /** Returns the session whose statement the thread executes, or 0 if that is unknown. */
  public int findSession(List<Step> steps) {
    if (preempt.background() || originIndex < 0) {
      return 0;
    }
    Step origin = steps.get(originIndex);
    // The thread may also be finishing a statement that it has answered.
    boolean isOwn =
        origin.isBlocked() ? originIndex + origin.delay() >= index : originIndex == anchorIndex;
    return origin.isRequest() && isOwn ? origin.session() : 0;
  }
}
