package isofarm.worker.outbox;

import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.work.TaskResult;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Fingerprint;
import isofarm.history.format.FindingFormat;
import isofarm.history.step.PreemptionSteps;
import isofarm.search.Sighting;
import isofarm.shrinker.ReducedFinding;
import isofarm.worker.build.BuildMatch;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * A sighting that the worker offers to the coordinator, which stores the first few of each {@code
 * sampleKey}.
 */
public record Candidate(
    RunPrefix run, Sighting sighting, String sampleKey, @Nullable ReducedFinding reduced) {

  /** Returns the candidate that every sighting is before its triage. */
  public static Candidate forUnexamined(RunPrefix run, Sighting sighting) {
    return new Candidate(run, sighting, sighting.fingerprint().key(), null);
  }

  /** Returns the candidate for a worker's first sighting under one value of a setting. */
  public static Candidate forUnexaminedValue(RunPrefix run, Sighting sighting, String value) {
    return new Candidate(run, sighting, "setting/" + DigestUtils.md5Hex(value), null);
  }

  /** Returns the candidate for a sighting whose slice has just passed on a waived build. */
  public static Candidate forUnreducedRegression(
      RunPrefix run, Sighting sighting, BuildMatch match) {
    return new Candidate(run, sighting, Offer.REGRESSION_PREFIX + match.formatKeySuffix(), null);
  }

  /** Returns the candidate for a sighting that triage has not reduced within its budget. */
  public static Candidate forUndecided(RunPrefix run, Sighting sighting, BuildMatch match) {
    String sampleKey = match.isIntroduced() ? "undecided/introduced" : "undecided";
    return new Candidate(run, sighting, sampleKey + match.formatKeySuffix(), null);
  }

  /**
   * Returns the candidate for a classified sighting. The sample key includes the logarithm of its
   * size, so that a much shorter schedule of a known cause is stored too.
   */
  public static Candidate forReduced(
      RunPrefix run, Sighting sighting, ReducedFinding reduced, BuildMatch match) {
    int sizeClass = Integer.highestOneBit(reduced.counterexample().countOperations());
    String sampleKey =
        Offer.formatCauseKey(
            DigestUtils.md5Hex(reduced.cause().key()),
            DigestUtils.md5Hex(reduced.cause().variant())
                + "-"
                + sizeClass
                + match.formatKeySuffix());
    Fingerprint fingerprint =
        PreemptionSteps.hasPreemption(reduced.counterexample().steps())
            ? sighting.fingerprint().withFeature(Fingerprint.NEEDS_PREEMPTION)
            : sighting.fingerprint();
    return new Candidate(
        run,
        new Sighting(sighting.failure(), fingerprint, sighting.stepCount()),
        sampleKey,
        reduced);
  }

  /** Returns the candidate for a classified sighting that stands for one value of a setting. */
  public static Candidate forReducedValue(
      RunPrefix run, Sighting sighting, ReducedFinding reduced, BuildMatch match, String value) {
    String sampleKey =
        Offer.formatCauseKey(
            DigestUtils.md5Hex(reduced.cause().key()),
            "setting-" + DigestUtils.md5Hex(value) + match.formatKeySuffix());
    return new Candidate(run, sighting, sampleKey, reduced);
  }

  String getFingerprintKey() {
    return sighting.fingerprint().key();
  }

  FindingUpload encodeUpload() {
    Finding finding = new Finding(run.origin(), sighting.cutCounterexample(run.steps()));
    return new FindingUpload(
        sighting.fingerprint(),
        FindingFormat.encodeFinding(finding),
        run.host(),
        run.targetLog(),
        run.checkedAt(),
        sampleKey,
        reduced == null ? null : new TaskResult.Reduced(reduced.counterexample(), reduced.cause()));
  }
}
