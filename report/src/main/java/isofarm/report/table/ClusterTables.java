package isofarm.report.table;

import static isofarm.report.table.Formats.formatBytes;
import static isofarm.report.table.Formats.formatCount;
import static isofarm.report.table.Formats.formatSeconds;
import static java.util.Objects.requireNonNullElse;

import isofarm.api.report.CampaignSummary;
import isofarm.api.status.ReplicaSummary;
import isofarm.api.status.WorkerSummary;
import isofarm.base.Durations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The tables of the cluster status. */
public final class ClusterTables {
  private ClusterTables() {}

  public static Table tabulateReplicas(List<ReplicaSummary> replicas) {
    List<String> headers =
        List.of(
            "Replica",
            "State",
            "Endpoint",
            "Term",
            "Applied",
            "Missing blobs",
            "Disk",
            "Free",
            "Growth/h",
            "Waiting for");
    return new Table(
            "Replicas", headers, replicas.stream().map(ClusterTables::formatReplica).toList())
        .removeEmptyColumns();
  }

  /** Returns the workers, with those that need attention first. */
  public static Table tabulateWorkers(List<WorkerSummary> workers) {
    List<String> headers =
        List.of(
            "Worker",
            "State",
            "Host",
            "Slots",
            "Tasks",
            "Seeds",
            "Transactions",
            "Spooled",
            "Disk",
            "Silent for",
            "Setup failure");
    List<List<Cell>> rows =
        workers.stream()
            .sorted(Comparator.comparing(ClusterTables::isHealthy).thenComparing(WorkerSummary::id))
            .map(ClusterTables::formatWorker)
            .toList();
    return new Table("Workers", headers, rows).removeEmptyColumns();
  }

  public static Table tabulateCampaigns(List<CampaignSummary> campaigns) {
    List<String> headers =
        List.of(
            "Campaign",
            "Name",
            "State",
            "Build",
            "Submitted",
            "Fuzzed",
            "Slots",
            "Seeds",
            "Transactions",
            "Findings",
            "Cases",
            "Problem");
    return new Table(
            "Campaigns", headers, campaigns.stream().map(ClusterTables::formatCampaign).toList())
        .removeEmptyColumns();
  }

  public static boolean isHealthy(WorkerSummary worker) {
    return worker.live() && worker.setupFailure() == null;
  }

  public static String summarizeWorkers(List<WorkerSummary> workers) {
    List<WorkerSummary> liveWorkers = workers.stream().filter(WorkerSummary::live).toList();
    long failingCount = liveWorkers.stream().filter(worker -> !isHealthy(worker)).count();
    return formatCount(liveWorkers.size(), "live worker")
        + " with "
        + formatCount(liveWorkers.stream().mapToLong(WorkerSummary::slotCount).sum(), "slot")
        + " and "
        + formatCount(liveWorkers.stream().mapToLong(WorkerSummary::taskCount).sum(), "task")
        + "; "
        + formatCount(workers.size() - liveWorkers.size())
        + " lost"
        + (failingCount == 0 ? "" : "; " + formatCount(failingCount) + " cannot start a target");
  }

  public static String getWorkerState(WorkerSummary worker) {
    if (!worker.live()) {
      return "lost";
    }
    return isHealthy(worker) ? "live" : "failed";
  }

  private static List<Cell> formatReplica(ReplicaSummary replica) {
    List<Cell> counts =
        List.of(
            Cell.ofCount(replica.term()),
            Cell.ofCount(replica.appliedIndex()),
            Cell.ofCount(replica.missingBlobCount()),
            Cell.ofNumber(formatBytes(replica.diskBytes())),
            Cell.ofNumber(formatBytes(replica.freeBytes())),
            Cell.ofNumber(formatBytes(replica.growthBytesPerHour())));
    List<Cell> cells = new ArrayList<>();
    cells.add(Cell.ofText(replica.id()));
    cells.add(Cell.ofBadge(replica.state()));
    cells.add(Cell.ofText(replica.endpoint().toString()));
    cells.addAll(
        replica.state() == ReplicaSummary.State.UNREACHABLE
            ? Collections.nCopies(counts.size(), Cell.ofText(""))
            : counts);
    cells.add(Cell.ofText(requireNonNullElse(replica.waitingFor(), "")));
    return cells;
  }

  private static List<Cell> formatWorker(WorkerSummary worker) {
    return List.of(
        Cell.ofText(worker.id()),
        Cell.ofBadge(getWorkerState(worker)),
        Cell.ofText(worker.host()),
        Cell.ofCount(worker.slotCount()),
        Cell.ofCount(worker.taskCount()),
        Cell.ofCount(worker.seedCount()),
        Cell.ofCount(worker.transactionCount()),
        Cell.ofCount(worker.spooledFindingCount()),
        Cell.ofNumber(formatBytes(worker.diskBytes())),
        Cell.ofNumber(formatSeconds(worker.silentSeconds())),
        Cell.ofText(requireNonNullElse(worker.setupFailure(), "").replaceAll("\\s*\n\\s*", "; ")));
  }

  private static List<Cell> formatCampaign(CampaignSummary campaign) {
    return List.of(
        Cell.ofLink(
            campaign.id(),
            String.join("/", ReportPaths.CAMPAIGNS_DIRECTORY, campaign.id(), ReportPaths.INDEX)),
        Cell.ofText(campaign.name()),
        Cell.ofBadge(campaign.state()),
        Cell.ofText(campaign.build()),
        Cell.ofText(Formats.formatTime(campaign.submittedAt())),
        Cell.ofNumber(
            formatSeconds(campaign.totals().fuzzSeconds())
                + " of "
                + Durations.formatDuration(campaign.duration())),
        campaign.state().hasEnded() ? Cell.ofText("") : Cell.ofCount(campaign.fuzzingSlotCount()),
        Cell.ofCount(campaign.totals().seedCount()),
        Cell.ofCount(campaign.totals().statistics().transactionCount()),
        Cell.ofCount(campaign.findingCount()),
        Cell.ofCount(campaign.caseCount()),
        Cell.ofFirstLine(describeProblem(campaign)));
  }

  private static String describeProblem(CampaignSummary campaign) {
    if (campaign.failure() != null) {
      return campaign.failure().cause();
    }
    long failureCount = campaign.totals().targetFailureCount();
    return failureCount == 0 ? "" : formatCount(failureCount, "target failure");
  }
}
