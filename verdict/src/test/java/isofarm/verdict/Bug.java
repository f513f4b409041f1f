package isofarm.verdict;

/**
 * A bug of the simulated database.
 *
 * @param isReplayable false if only fuzzing can show it
 */
record Bug(
    String name, String cause, String fingerprint, boolean dependsOnTiming, boolean isReplayable) {}
