package isofarm.execution;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What the disk faults, stalls and deferred kills of a run have done, which becomes known only
 * after their steps.
 */
final class FaultEffects {
  /** A reduced case needs few, and the others only lengthen its page. */
  private static final int MAX_EFFECT_COUNT = 8;

  private final NavigableMap<Integer, Step> stepsByIndex = new TreeMap<>();
  private final Map<Integer, Action.Kill> reachedKills = new TreeMap<>();
  private final Map<Integer, Step> idleStalls = new TreeMap<>();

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

  /** Records that the deferred kill at {@code stepIndex} has reached its count. */
  void recordReachedKill(int stepIndex, Action.Kill kill) {
    reachedKills.put(stepIndex, kill);
  }

  /** Records that no link has had a message before the stall at {@code stepIndex}. */
  void recordIdleStall(int stepIndex, Action.Stall stall) {
    idleStalls.put(
        stepIndex,
        new Step(0, stall, Reply.OK, 0).withEffects(List.of(Action.Stall.NO_TRAFFIC_EFFECT)));
  }

  /** Returns the steps that have had an effect, and without any traffic the stalls. */
  NavigableMap<Integer, Step> getStepsByIndex(BooleanSupplier hasLinkTraffic) {
    reachedKills.forEach(this::addOccurrence);
    if (idleStalls.isEmpty() || hasLinkTraffic.getAsBoolean()) {
      return stepsByIndex;
    }
    NavigableMap<Integer, Step> steps = new TreeMap<>(stepsByIndex);
    steps.putAll(idleStalls);
    return steps;
  }

  /** Only the disk describes the output at which a kill occurred, and only for a power loss. */
  private void addOccurrence(int stepIndex, Action.Kill kill) {
    Step step = stepsByIndex.getOrDefault(stepIndex, new Step(0, kill, Reply.OK, 0));
    if (step.effects().stream().noneMatch(effect -> effect.startsWith("occurred "))) {
      List<String> effects = new ArrayList<>(step.effects());
      String call =
          switch (kill.countedOutput()) {
            case ANY -> "after the node's output ";
            case SYNC -> "during the node's sync ";
            case RENAME -> "after the node's rename ";
            case DELETION -> "after the node's deletion ";
          };
      effects.add(0, "occurred " + call + kill.afterOutputCount());
      stepsByIndex.put(stepIndex, step.withEffects(List.copyOf(effects)));
    }
  }
}
