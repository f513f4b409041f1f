package isofarm.coordinator.state;

import isofarm.api.work.Verdict;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One row of the verdict matrix: a finding's best schedule or masked case, and its retests.
 *
 * @param retests in the order of their campaigns
 */
record ScheduleRow(FindingRecord finding, boolean retained, List<RetestRecord> retests) {
  GroupMember getMember() {
    return new GroupMember(finding, retained);
  }

  boolean isCase() {
    return getMember().isCase();
  }

  boolean isReliableCase() {
    return isCase() && finding.getCase().label() != Label.FLAKY;
  }

  /** Returns a key that is equal for the rows which can stand for each other within a group. */
  List<Object> getVariantKey() {
    return getMember()
        .findCause()
        .map(cause -> List.<Object>of(retained, cause.getPlainKey(), cause.variant()))
        .orElse(List.of(finding.upload.fingerprint().key()));
  }

  /** Returns the id of the latest campaign on whose build the schedule failed. */
  String getLastFailingCampaignId() {
    int index = findLastReproduction();
    return index < 0 ? finding.upload.campaignId() : retests.get(index).task().campaignId();
  }

  /** Returns whether any replay has shown the finding. */
  boolean hasReplayed() {
    return isCase()
        || finding.checkpoint != null
        || finding.reduced != null
        || findLastReproduction() >= 0
        || findControlReplays().filter(counts -> counts.hits() > 0).isPresent();
  }

  /** Returns the first series on a control, which measured the hit rate of a pending finding. */
  Optional<ReplayCounts> findControlReplays() {
    return retests.stream()
        .flatMap(retest -> Stream.ofNullable(retest.result()))
        .flatMap(result -> Stream.ofNullable(result.controlReplays()))
        .findFirst();
  }

  /** Returns whether a retest since the last failure has found no use for further replays. */
  boolean hasPassed() {
    return streamSinceLastFailure()
        .map(RetestRecord::getVerdict)
        .anyMatch(RetestPolicy.PASSING_VERDICTS::contains);
  }

  /** Returns whether a retest since the last failure was absent. */
  boolean wasAbsent() {
    return streamSinceLastFailure().anyMatch(retest -> retest.getVerdict() == Verdict.ABSENT);
  }

  /** Returns whether a control has confirmed an absence since the last failure. */
  boolean isFixed() {
    return streamSinceLastFailure().anyMatch(RetestRecord::isConfirmedAbsent);
  }

  boolean hasSuccessor(FarmState state) {
    return retests.stream().anyMatch(retest -> retest.findSuccessor(state).isPresent());
  }

  private Stream<RetestRecord> streamSinceLastFailure() {
    return retests.stream().skip(findLastReproduction() + 1L);
  }

  private int findLastReproduction() {
    return retests.stream().map(RetestRecord::getVerdict).toList().lastIndexOf(Verdict.REPRODUCED);
  }
}
