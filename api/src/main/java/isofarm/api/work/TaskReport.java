package isofarm.api.work;

/** The result of one lease. */
public record TaskReport(String workerId, long taskId, TaskResult result) {}
