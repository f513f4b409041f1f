package isofarm.search.fault;

import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import java.util.List;

/**
 * The swarm parameters of one outage. The weights are tuned in journal/fault-injector.md.
 *
 * @param workload the levels of {@link #SHARED_PARAMETERS}
 * @param faultCount how many faults overlap, or follow each other without a recovery
 * @param acknowledgedPercent the share of the held commits that are acknowledged before the first
 *     fault
 * @param isUnscheduled whether the rounds send their statements at once
 */
record OutageSettings(
    Settings workload,
    int faultCount,
    Length length,
    int acknowledgedPercent,
    boolean isUnscheduled) {
  /** Which of the target's timers the longest interval between two steps of faults lets expire. */
  enum Length {
    BRIEF,
    FAILOVER,
    ALL_TIMEOUTS
  }

  /**
   * All rounds of an outage share these, because one round with a feature can flush or overwrite
   * what another has left behind.
   */
  private static final List<Parameter> SHARED_PARAMETERS =
      List.of(
          Parameter.MAINTENANCE,
          Parameter.YIELDS,
          Parameter.DELETES,
          Parameter.ROLLBACKS,
          Parameter.VALUE_SIZE);

  static OutageSettings drawSettings(Settings workload, SeededRandom random) {
    // Each pause point is a state that only a fault can expose, so all programs stop at them or
    // none.
    return new OutageSettings(
        workload.withValue(Parameter.YIELDS, workload.isEnabled(Parameter.YIELDS) ? 100 : 0),
        1 + random.drawWeightedIndex(new int[] {50, 43, 7}),
        Length.values()[random.drawWeightedIndex(new int[] {25, 30, 45})],
        random.drawElement(List.of(0, 20, 20, 60, 100)),
        random.drawChance(15));
  }

  Settings adjustRound(Settings drawn) {
    Settings settings = drawn;
    for (Parameter parameter : SHARED_PARAMETERS) {
      settings = settings.withValue(parameter, workload.getValue(parameter));
    }
    return settings;
  }
}
