package isofarm.search.swarm;

/**
 * The random choices of one round. Its statements depend only on these, on the target's replies,
 * and on the state that it inherits: keys, sessions and the position in the run.
 */
public record RoundSpec(long seed, Settings settings) {}
