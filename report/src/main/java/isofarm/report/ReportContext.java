package isofarm.report;

import isofarm.report.ci.FailOn;
import isofarm.report.table.ReplayCommand;
import java.util.List;

/**
 * What stays the same between two renderings of a report.
 *
 * @param isDashboard whether pages link to the cluster's page
 */
record ReportContext(
    ScheduleCache schedules,
    ReplayCommand replayCommand,
    List<FailOn> failOn,
    boolean isDashboard) {}
