package isofarm.cli.campaign;

import isofarm.api.ApiException;
import isofarm.api.CoordinatorClient;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.QualifiedIds;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.GroupSummary;
import isofarm.cli.ExitCodes;
import isofarm.report.ReportWriter;
import isofarm.report.ci.ReportVerdict;
import isofarm.report.table.ControlCharacters;
import isofarm.report.table.ReplayCommand;
import isofarm.report.table.ReportPaths;
import isofarm.report.text.ReportText;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Follows a campaign to its end, keeps its report directory current and prints the result. */
public final class CampaignFollower {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(15);

  /** Past the campaign's deadline, this still covers an election or a replica's restart. */
  private static final Duration MIN_OUTAGE_TIMEOUT = Duration.ofSeconds(30);

  /** A file that successive reports list and that is never found is lost, not deleted. */
  private static final int MAX_DOWNLOAD_ATTEMPTS = 40;

  /** Runs before each poll. */
  public interface Supervisor {
    void superviseProcesses() throws IOException, InterruptedException;

    /** Returns whether the campaign is to be cancelled now. */
    default boolean pollCancellation() {
      return false;
    }
  }

  /** A request that is repeated through an outage. */
  public interface Query<T> {
    T sendRequest(CoordinatorClient client) throws IOException, InterruptedException;
  }

  private final CoordinatorClient client;
  private final Supervisor supervisor;

  /** Whether a failing report has lost findings, as by a restore or a deletion. */
  private boolean hasLostFailure;

  private final ProgressDisplay display = new ProgressDisplay();
  private @Nullable CampaignReport lastReport;
  private @Nullable String deliveredId;

  public CampaignFollower(CoordinatorClient client, Supervisor supervisor) {
    this.client = client.withRetryTimeout(RETRY_TIMEOUT);
    this.supervisor = supervisor;
  }

  /** Returns the exit code. */
  public int followCampaign(
      String plainId, Path outputDirectory, ReplayCommand replayCommand, List<FailOn> failOn)
      throws IOException, InterruptedException {
    String campaignId = awaitReply(leader -> leader.getDefinition(plainId)).formatQualifiedId();
    ReportWriter writer = new ReportWriter(client, outputDirectory, replayCommand, failOn);
    try {
      for (int attemptCount = 1; ; attemptCount++) {
        CampaignReport previous = lastReport;
        try {
          CampaignReport report = awaitCampaignEnd(writer, campaignId, failOn);
          if (hasLostFailure && !isFailing(report, failOn)) {
            throw new ApiException(
                ErrorCode.CONFLICT,
                "this campaign had failed, but a restore, a forced start or a deletion removed findings");
          }
          String cases =
              awaitReply(source -> ReportText.renderCases(source, report, replayCommand));
          deliveredId = campaignId;
          return printResult(report, cases, outputDirectory, failOn);
        } catch (ApiException e) {
          // A finding was deleted between the report and the download of its files.
          attemptCount = Objects.equals(previous, lastReport) ? attemptCount : 1;
          if (e.getCode() != ErrorCode.NOT_FOUND || attemptCount == MAX_DOWNLOAD_ATTEMPTS) {
            throw e;
          }
          Thread.sleep(POLL_INTERVAL.toMillis());
        }
      }
    } catch (ApiException e) {
      if (e.getCode() != ErrorCode.CONFLICT || lastReport == null) {
        throw e;
      }
      display.eraseStatus();
      System.err.println("isofarm: " + e.getMessage());
      writer.markIncomplete(lastReport);
      return printResult(lastReport.markIncomplete(), "", outputDirectory, failOn);
    } catch (CoordinatorUnavailableException outage) {
      display.eraseStatus();
      Optional<CoordinatorClient> survivor = client.findStaleReader();
      try {
        if (survivor.isPresent() && coversLastReport(survivor.get().getReport(campaignId))) {
          CampaignReport report =
              new ReportWriter(survivor.get(), outputDirectory, replayCommand, failOn)
                  .downloadReport(campaignId);
          String cases = ReportText.renderCases(survivor.get(), report, replayCommand);
          return printResult(report, cases, outputDirectory, failOn);
        }
      } catch (CoordinatorUnavailableException | ApiException e) {
        System.err.println("isofarm: cannot read the surviving replica: " + e.getMessage());
      }
      if (lastReport == null) {
        throw outage;
      }
      writer.markIncomplete(lastReport);
      return printResult(lastReport.markIncomplete(), "", outputDirectory, failOn);
    }
  }

  /**
   * Returns the campaign's qualified id if {@link #followCampaign} has printed its final verdict.
   */
  public Optional<String> findDeliveredId() {
    return Optional.ofNullable(deliveredId);
  }

  /** Returns whether {@link #followCampaign} has received the report of the ended campaign. */
  public boolean hasFinalReport() {
    return lastReport != null && lastReport.summary().state().hasEnded();
  }

  private int printResult(
      CampaignReport report, String cases, Path outputDirectory, List<FailOn> failOn) {
    ReportVerdict verdict = ReportVerdict.judgeReport(report, failOn);
    display.eraseStatus();
    if (report.summary().failure() != null && report.summary().totals().seedCount() == 0) {
      System.err.println(
          "isofarm: " + ControlCharacters.escapeLog(report.summary().failure().cause()));
    } else {
      System.out.print(cases + ReportText.renderSummary(report, verdict));
      System.err.println("report: " + outputDirectory.resolve(ReportPaths.INDEX));
    }
    return verdict.getExitCode();
  }

  /** Returns whether {@code report} has lost findings that can have made {@code previous} fail. */
  private static boolean mayLackFailure(
      CampaignReport report, CampaignReport previous, List<FailOn> failOn) {
    if (!isFailing(previous, failOn)) {
      return false;
    }
    if (report.summary().restoreCount() != previous.summary().restoreCount()) {
      return true;
    }
    if (report.summary().findingCount() >= previous.summary().findingCount()) {
      return false;
    }
    List<String> groupIds = report.groups().stream().map(GroupSummary::id).toList();
    return !isFailing(report, failOn)
        || report.summary().caseCount() < previous.summary().caseCount()
        || !previous.groups().stream().map(GroupSummary::id).allMatch(groupIds::contains);
  }

  private static boolean isFailing(CampaignReport report, List<FailOn> failOn) {
    return ReportVerdict.judgeReport(report, failOn).getExitCode() == ExitCodes.ANOMALY;
  }

  /** A replica that was cut off before the outage can hold less than the leader last reported. */
  private boolean coversLastReport(CampaignReport report) {
    return lastReport == null
        || (report.summary().findingCount() >= lastReport.summary().findingCount()
            && report.summary().caseCount() >= lastReport.summary().caseCount()
            && report.summary().totals().seedCount() >= lastReport.summary().totals().seedCount());
  }

  private CampaignReport awaitCampaignEnd(
      ReportWriter writer, String campaignId, List<FailOn> failOn)
      throws IOException, InterruptedException {
    while (true) {
      if (supervisor.pollCancellation()) {
        awaitReply(
            leader -> {
              leader.cancelCampaign(campaignId);
              return campaignId;
            });
      }
      CampaignReport report = awaitReply(unused -> updateReport(writer, campaignId));
      hasLostFailure |= lastReport != null && mayLackFailure(report, lastReport, failOn);
      lastReport = report;
      if (report.summary().state().hasEnded()) {
        return report;
      }
      display.showReport(report);
      Thread.sleep(choosePollInterval(report.summary()).toMillis());
    }
  }

  /** A cluster that lacks the campaign counts as an outage, because a restore can follow. */
  private CampaignReport updateReport(ReportWriter writer, String campaignId)
      throws IOException, InterruptedException {
    try {
      return writer.updateReport(campaignId);
    } catch (ApiException e) {
      String plainId = QualifiedIds.removeUids(campaignId);
      if (e.getCode() == ErrorCode.NOT_FOUND
          && client.listCampaigns().stream().noneMatch(campaign -> campaign.id().equals(plainId))) {
        throw new CoordinatorUnavailableException("the cluster no longer has campaign " + plainId);
      }
      throw e;
    }
  }

  /** A campaign without findings ends just after its duration. A long one needs no fast refresh. */
  private static Duration choosePollInterval(CampaignSummary summary) {
    if (Math.abs(summary.elapsedSeconds() - summary.duration().toMillis() / 1e3) < 0.5) {
      return POLL_INTERVAL.dividedBy(5);
    }
    return POLL_INTERVAL.multipliedBy(summary.elapsedSeconds() < 120 ? 1 : 4);
  }

  static Instant computeOutageDeadline(Instant start, @Nullable Instant campaignDeadline) {
    Instant latest = start.plus(OUTAGE_TIMEOUT);
    return campaignDeadline == null || campaignDeadline.isAfter(latest)
        ? latest
        : Collections.max(List.of(campaignDeadline, start.plus(MIN_OUTAGE_TIMEOUT)));
  }

  /**
   * Returns the reply to {@code query}, waiting for a leader for up to 15 minutes or until the
   * campaign's deadline.
   */
  public <T> T awaitReply(Query<T> query) throws IOException, InterruptedException {
    Instant deadline =
        computeOutageDeadline(
            Instant.now(), lastReport == null ? null : lastReport.summary().deadline());
    while (true) {
      supervisor.superviseProcesses();
      try {
        return query.sendRequest(client);
      } catch (CoordinatorUnavailableException e) {
        if (Instant.now().isAfter(deadline)) {
          throw e;
        }
        display.showStatus("waiting: " + e.getMessage());
      }
    }
  }
}
