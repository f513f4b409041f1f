package isofarm.execution;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** What the disk faults of a run have done, which becomes known only after their steps. */
final class FaultEffects {
  /** A reduced case needs few, and the others only lengthen its page. */
  private static final int MAX_EFFECT_COUNT = 8;

  private final NavigableMap<Integer, Step> stepsByIndex = new TreeMap<>();

  /** Returns the receiver of the effects of the step {@code action} at {@code stepIndex}. */
  Consumer<String> createListener(int stepIndex, Action action) {
    List<String> effects = new ArrayList<>();
    AtomicInteger omittedCount = new AtomicInteger();
    return effect -> {
      if (effects.size() < MAX_EFFECT_COUNT) {
        effects.add(effect);
      } else {
        omittedCount.incrementAndGet();
      }
      List<String> shown = new ArrayList<>(effects);
      if (omittedCount.get() > 0) {
        shown.add("affected " + omittedCount + " more");
      }
      stepsByIndex.put(stepIndex, new Step(0, action, Reply.OK, 0).withEffects(List.copyOf(shown)));
    };
  }

  /** Returns the steps that have had an effect. */
  NavigableMap<Integer, Step> getStepsByIndex() {
    return stepsByIndex;
  }
}
