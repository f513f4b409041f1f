package isofarm.cli.campaign;

import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CaseSummary;
import isofarm.config.Durations;
import isofarm.report.table.Formats;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;

/**
 * Shows a campaign's progress on standard error: one rewritten line on a terminal, otherwise a line
 * now and then.
 */
final class ProgressDisplay {
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);
  private static final String ERASE_LINE = "\r\033[K";
  private static final String DISABLE_WRAP = "\033[?7l";
  private static final String ENABLE_WRAP = "\033[?7h";

  // On Java 17, 21 and 25 the console is null unless it is a terminal.
  @SuppressWarnings("SystemConsoleNull")
  private final boolean isTerminal =
      System.console() != null && !"dumb".equals(System.getenv("TERM"));

  private final Set<String> announcedCaseIds = new HashSet<>();
  private Instant nextLogTime = Instant.MIN;

  void showReport(CampaignReport report) {
    for (CaseSummary published : report.cases()) {
      if (announcedCaseIds.add(published.id())) {
        eraseStatus();
        System.err.println(
            "published "
                + published.id()
                + " after "
                + Formats.formatSeconds(published.publishedAfterSeconds())
                + ": "
                + published.label()
                + " "
                + published.anomaly()
                + ", "
                + Formats.formatSize(published.size()));
      }
    }
    CampaignSummary summary = report.summary();
    showStatus(
        summary.state()
            + " "
            + Formats.formatSeconds(summary.elapsedSeconds())
            + " (duration "
            + Durations.formatDuration(summary.duration())
            + "): "
            + String.join(
                ", ",
                Formats.formatCount(summary.totals().seedCount(), "seed"),
                Formats.formatCount(
                    summary.totals().statistics().transactionCount(), "transaction"),
                Formats.formatCount(summary.caseCount(), "case"),
                report.pending().size() + " pending"));
  }

  void showStatus(String status) {
    if (isTerminal) {
      System.err.print(ERASE_LINE + DISABLE_WRAP + status + ENABLE_WRAP);
    } else if (Instant.now().isAfter(nextLogTime)) {
      nextLogTime = Instant.now().plus(LOG_INTERVAL);
      System.err.println(status);
    }
  }

  void eraseStatus() {
    if (isTerminal) {
      System.err.print(ERASE_LINE);
    }
  }
}
