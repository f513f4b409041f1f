package isofarm.shrinker.exchange;

import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The triggers of the latest cases on one build, each of which is in many pairs. Thread-safe. */
public final class TriggerCache {
  private static final int MAX_CASE_COUNT = 128;

  interface TriggerSupplier {
    Trigger findTrigger() throws InterruptedException;
  }

  /** The least recently used first. */
  private final Map<Counterexample, Trigger> triggers = new LinkedHashMap<>(16, 0.75f, true);

  Trigger getTrigger(Case stored, TriggerSupplier supplier) throws InterruptedException {
    Trigger trigger = findCached(stored.counterexample());
    if (trigger == null) {
      trigger = supplier.findTrigger();
      putTrigger(stored.counterexample(), trigger);
    }
    return trigger;
  }

  private synchronized @Nullable Trigger findCached(Counterexample key) {
    return triggers.get(key);
  }

  private synchronized void putTrigger(Counterexample key, Trigger trigger) {
    triggers.put(key, trigger);
    if (triggers.size() > MAX_CASE_COUNT) {
      triggers.remove(triggers.keySet().iterator().next());
    }
  }
}
