package isofarm.search.strategy;

import isofarm.base.EnumNames;

/** The values of a campaign's {@code strategy} key. */
public enum StrategyName {
  // Rounds. The ordinals are the levels of the swarm parameter STRATEGY.
  CYCLE,
  DEMOTION,
  PCT_ROUND,
  POS,
  SURW,
  UNIFORM_ROUND,
  /** A weighted choice among the strategies above in each round. */
  PORTFOLIO,

  // Continuous load on all sessions; the baselines of the search benchmark.
  UNIFORM,
  PCT,
  /** The swarm workload with no scheduling. */
  FREE,
  /** Jepsen-style list-append load with no scheduling. */
  JEPSEN;

  public static StrategyName parseName(String name) {
    return EnumNames.parseName(StrategyName.class, "strategy", name);
  }

  public boolean usesRounds() {
    return compareTo(PORTFOLIO) <= 0;
  }

  /** Returns whether statements are released one at a time, so that a seed fixes the run. */
  public boolean isScheduled() {
    return this != FREE && this != JEPSEN;
  }

  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
