package isofarm.shrinker;

/**
 * The target resources that a sequence of replays used.
 *
 * @param replayCount all replays, including the fresh ones
 * @param freshReplayCount the replays that required a process start
 */
public record ReplayCost(long replayCount, long freshReplayCount, long statementCount) {}
