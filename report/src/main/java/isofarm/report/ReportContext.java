package isofarm.report;

import isofarm.report.html.Pages;
import isofarm.report.table.ReplayCommand;
import isofarm.verdict.FailOn;
import java.util.List;

/** What stays the same between two renderings of a report. */
record ReportContext(
    ScheduleCache schedules, ReplayCommand replayCommand, List<FailOn> failOn, Pages pages) {}
