package isofarm.shrinker;

import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;

/** A finding after reduction and classification. It may not have run on a fresh instance. */
public record ReducedFinding(Counterexample counterexample, Cause cause) {}
