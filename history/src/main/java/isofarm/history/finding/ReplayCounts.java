package isofarm.history.finding;

/** The result of one series of replays on fresh instances. */
public record ReplayCounts(int runs, int hits) {}
