package isofarm.api.report;

import isofarm.api.status.ClusterStatus;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;

/** The queries from which reports and dashboard pages are rendered. */
public interface ReportSource {
  ClusterStatus getStatus() throws InterruptedException;

  CampaignReport getReport(String campaignId) throws InterruptedException;

  Case getCase(String caseId) throws InterruptedException;

  /** Returns the smallest confirmed schedule of a case that has a {@code confirmedSize}. */
  Case getConfirmedCase(String caseId) throws InterruptedException;

  Case getRetestCase(String findingId, boolean retained) throws InterruptedException;

  Counterexample getBestSchedule(String findingId) throws InterruptedException;

  byte[] downloadFinding(String findingId) throws InterruptedException;

  byte[] downloadTargetFailure(String campaignId, int index) throws InterruptedException;
}
