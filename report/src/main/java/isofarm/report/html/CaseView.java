package isofarm.report.html;

import isofarm.api.report.GroupSummary;
import isofarm.report.table.Fact;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A case or a pending finding as a page shows it.
 *
 * @param remarks the facts that precede the schedule
 * @param schedule null for a pending finding that is still too long to show
 * @param replayCommands each labeled with where it works
 * @param relatedCases the other cases of the group
 */
public record CaseView(
    String id,
    GroupSummary group,
    String title,
    List<String> badges,
    String subtitle,
    List<Fact> remarks,
    @Nullable ScheduleView schedule,
    List<Fact> facts,
    List<Fact> replayCommands,
    List<Link> downloads,
    List<Link> relatedCases,
    String targetLog) {}
