package isofarm.api.report;

/**
 * The crashes or hangs with one cause, and the first of them.
 *
 * @param index identifies the first failure's schedule for download
 */
public record TargetFailureSummary(
    int index, String cause, long count, long seed, String host, String log) {}
