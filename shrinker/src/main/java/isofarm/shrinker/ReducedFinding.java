package isofarm.shrinker;

import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;

/**
 * A finding after reduction and classification.
 *
 * @param isFresh whether {@code counterexample} was recorded on a fresh instance
 */
public record ReducedFinding(Counterexample counterexample, Cause cause, boolean isFresh) {}
