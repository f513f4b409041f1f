package isofarm.report.text;

import isofarm.api.status.ClusterStatus;
import isofarm.api.status.ReplicaSummary;
import isofarm.api.status.WorkerSummary;
import isofarm.report.table.ClusterTables;
import isofarm.report.table.Formats;
import isofarm.report.table.Table;
import java.util.ArrayList;
import java.util.List;

/** The terminal form of the cluster status. */
public final class StatusText {
  private static final int ROW_LIMIT = 20;

  private StatusText() {}

  /**
   * Renders replicas, workers and campaigns.
   *
   * @param showsAllRows if false, tables end after 20 rows; workers that need attention are first
   */
  public static String renderStatus(ClusterStatus status, boolean showsAllRows) {
    int rowLimit = showsAllRows ? Integer.MAX_VALUE : ROW_LIMIT;
    List<WorkerSummary> workers = status.workers();
    List<String> sections = new ArrayList<>();
    sections.add(renderReplicas(status.replicas()));
    sections.add(
        (workers.isEmpty()
                ? "Workers\n"
                : renderRows(ClusterTables.tabulateWorkers(workers), rowLimit))
            + "  "
            + ClusterTables.summarizeWorkers(workers)
            + "\n");
    sections.add(
        status.campaigns().isEmpty()
            ? "Campaigns\n  none\n"
            : renderRows(ClusterTables.tabulateCampaigns(status.campaigns()), rowLimit));
    return String.join("\n", sections);
  }

  /** Renders the replicas alone, which is all that a cluster without a leader can report. */
  public static String renderReplicas(List<ReplicaSummary> replicas) {
    return TableText.renderTable(ClusterTables.tabulateReplicas(replicas));
  }

  private static String renderRows(Table table, int rowLimit) {
    int omittedCount = table.rows().size() - rowLimit;
    if (omittedCount <= 0) {
      return TableText.renderTable(table);
    }
    return TableText.renderTable(
            new Table(table.title(), table.headers(), table.rows().subList(0, rowLimit)))
        + "  ... and "
        + Formats.formatCount(omittedCount)
        + " more\n";
  }
}
