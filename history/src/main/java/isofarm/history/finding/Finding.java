package isofarm.history.finding;

/** A sighting with its history up to the end of its proof. */
public record Finding(RunOrigin origin, Counterexample counterexample) {}
