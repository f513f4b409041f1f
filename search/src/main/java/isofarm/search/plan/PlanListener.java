package isofarm.search.plan;

import isofarm.search.swarm.Settings;

/** Receives what the checking of a run needs to know about its plan. */
public interface PlanListener {
  PlanListener NONE = new PlanListener() {};

  /** Reports that a round with {@code settings} starts or resumes at {@code stepIndex}. */
  default void acceptRound(Settings settings, int stepIndex) {}

  /** Reports that all keys are deleted from {@code stepIndex} on. */
  default void acceptClearing(int stepIndex) {}
}
