package isofarm.coordinator.leader;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.campaign.Identifier;
import isofarm.api.finding.Checkpoint;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.ScheduleSize;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.coordinator.state.StateView;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.Anomaly;
import isofarm.replication.BlobHash;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies findings and checkpoints (P2), and commits them with their blobs (P1). */
public final class FindingIntake {
  private static final Logger LOG = LoggerFactory.getLogger(FindingIntake.class);

  private final ReplicatedState state;
  private final ScheduleStore schedules;
  private final OfferAdmission offers;
  private final DecodeBudget decodeBudget;

  FindingIntake(
      ReplicatedState state,
      ScheduleStore schedules,
      OfferAdmission offers,
      DecodeBudget decodeBudget) {
    this.decodeBudget = decodeBudget;
    this.state = state;
    this.schedules = schedules;
    this.offers = offers;
  }

  /** Returns once the finding is durable on a majority. */
  public Identifier saveFinding(String campaignId, FindingUpload upload) throws IOException {
    Inputs.validateFingerprint(upload.fingerprint());
    CampaignDefinition campaign = state.readLocal(view -> view.getDefinition(campaignId));
    try {
      Command.AddFinding command =
          decodeBudget.readFinding(
              upload.finding(), finding -> verifyUpload(campaign, upload, finding));
      String hash = schedules.stageBytes(upload.finding());
      Identifier id = state.submitCommand(command, List.of(hash), Identifier.class).join();
      LOG.debug(
          "saved finding {}: {}, seed {}", id.id(), command.anomaly(), command.origin().seed());
      return id;
    } finally {
      offers.releaseReservation(campaign.id(), upload.fingerprint().key());
    }
  }

  public ScheduleSize saveCheckpoint(String findingId, Checkpoint checkpoint) throws IOException {
    Counterexample counterexample = checkpoint.counterexample();
    verifySchedule(findingId, counterexample);
    // A reliable schedule without a cycle is witnessed, and serves only as a checkpoint.
    ReplayCounts confirmation =
        counterexample.failure().isConfirmable() ? checkpoint.confirmation() : null;
    if (confirmation != null) {
      LabelRules.validateCaseLabel(Label.CONFIRMED, confirmation, true);
    }
    ScheduleRef schedule = schedules.stageSchedule(counterexample, null, "");
    Command command =
        new Command.SaveCheckpoint(findingId, checkpoint.taskId(), schedule, confirmation);
    return state.submitCommand(command, List.of(schedule.hash()), ScheduleSize.class).join();
  }

  /**
   * Throws unless {@code counterexample} proves an anomaly under the finding's model. Its type can
   * differ, because the checker may report another cycle in the reduced history.
   */
  void verifySchedule(String findingId, Counterexample counterexample) {
    Command.AddFinding finding = state.readLocal(view -> view.getFinding(findingId)).upload();
    verifyProof(counterexample, finding.origin().model());
  }

  private Command.AddFinding verifyUpload(
      CampaignDefinition campaign, FindingUpload upload, Finding finding) {
    RunOrigin origin = finding.origin();
    Inputs.require(
        origin.model() == campaign.campaign().model()
            && origin.isolation() == campaign.campaign().isolation(),
        "the finding's model or isolation differs from that of campaign " + campaign.id());
    Counterexample counterexample = finding.counterexample();
    verifyProof(counterexample, origin.model());
    StateView.AdmissionState admission =
        state.readLocal(
            view -> view.getAdmissionState(campaign.id(), List.of(upload.fingerprint())));
    // Reports show the log of a key's first finding only.
    boolean keepsLog = admission.findingCounts().containsValue(0);
    return new Command.AddFinding(
        campaign.id(),
        upload.fingerprint(),
        offers.scoreFingerprint(admission, upload.fingerprint()),
        new ScheduleRef(
            BlobHash.computeHash(upload.finding()).hex(),
            ScheduleSize.measureSchedule(counterexample)),
        upload.finding().length,
        origin,
        counterexample.failure().anomaly(),
        counterexample.failure().signature(),
        counterexample.failure().isConfirmable(),
        Inputs.keepHead(upload.host(), Inputs.MAX_NAME_LENGTH),
        Inputs.keepTail(upload.targetLog(), keepsLog ? Inputs.MAX_LOG_LENGTH : 0),
        upload.sightedAt());
  }

  /** A failure of the target has no proof: the worker observed it directly. */
  private static void verifyProof(Counterexample counterexample, ConsistencyModel model) {
    Optional<String> rejection =
        counterexample.failure() instanceof Anomaly anomaly
            ? ProofVerifier.verifyProof(counterexample.steps(), model, anomaly)
            : Optional.empty();
    if (rejection.isPresent()) {
      throw new ApiException(ErrorCode.INVALID, "the proof is rejected: " + rejection.get());
    }
  }
}
