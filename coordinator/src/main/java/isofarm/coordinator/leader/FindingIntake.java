package isofarm.coordinator.leader;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.campaign.Identifier;
import isofarm.api.finding.Checkpoint;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.ScheduleSize;
import isofarm.api.work.TaskResult;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.config.TargetSpec;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies findings and checkpoints (P2), and commits them with their blobs (P1). */
public final class FindingIntake {
  private static final Logger LOG = LoggerFactory.getLogger(FindingIntake.class);

  private final ReplicatedState state;
  private final ArchiveStore archives;
  private final ScheduleStore schedules;
  private final OfferAdmission offers;
  private final DecodeBudget decodeBudget;

  FindingIntake(
      ReplicatedState state,
      ArchiveStore archives,
      ScheduleStore schedules,
      OfferAdmission offers,
      DecodeBudget decodeBudget) {
    this.decodeBudget = decodeBudget;
    this.state = state;
    this.archives = archives;
    this.schedules = schedules;
    this.offers = offers;
  }

  /** Returns once the finding is durable on a majority. */
  public Identifier saveFinding(String campaignId, FindingUpload upload) throws IOException {
    Inputs.validateFingerprint(upload.fingerprint());
    Inputs.requireName("sample_key", upload.getSampleKey(), Inputs.MAX_TEXT_LENGTH);
    CampaignDefinition campaign = state.readLocal(view -> view.getDefinition(campaignId));
    try {
      Outcome.Reduced reduction =
          upload.reduction() == null
              ? null
              : stageReduction(upload.reduction(), campaign.campaign().model());
      Command.AddFinding command =
          decodeBudget.readFinding(
              upload.finding(), finding -> verifyUpload(campaign, upload, finding, reduction));
      Optional<String> storedId = schedules.findArchivedId(campaign.id(), command.history());
      if (storedId.isPresent()) {
        return new Identifier(storedId.get());
      }
      List<String> blobs = new ArrayList<>(List.of(state.stageBytes(upload.finding())));
      if (reduction != null) {
        blobs.add(reduction.schedule().hash());
      }
      Identifier id = state.submitCommand(command, blobs, Identifier.class).join();
      LOG.debug(
          "saved finding {}: {}, seed {}", id.id(), command.anomaly(), command.origin().seed());
      return id;
    } finally {
      offers.releaseReservation(campaign.id(), upload.getSampleKey());
    }
  }

  public ScheduleSize saveCheckpoint(String findingId, Checkpoint checkpoint) throws IOException {
    Counterexample counterexample = checkpoint.counterexample();
    StateView.StoredFinding finding = archives.getFinding(findingId);
    verifyProof(counterexample, finding.upload().origin().model());
    // A reliable schedule without a cycle is witnessed, and serves only as a checkpoint.
    ReplayCounts confirmation =
        counterexample.failure().isConfirmable() ? checkpoint.confirmation() : null;
    if (confirmation != null) {
      LabelRules.validateCaseLabel(Label.CONFIRMED, confirmation, true);
    }
    ScheduleRef schedule = schedules.stageSchedule(counterexample, null, "");
    Command command =
        new Command.AmendCampaign(
            finding.upload().campaignId(),
            new Command.SaveCheckpoint(findingId, checkpoint.taskId(), schedule, confirmation));
    ScheduleSize size =
        state.submitCommand(command, List.of(schedule.hash()), ScheduleSize.class).join();
    // The state machine does not know the best size of an archived finding.
    return Collections.min(
        List.of(
            size,
            Objects.requireNonNullElse(finding.checkpoint(), finding.upload().history()).size()));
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
      CampaignDefinition campaign,
      FindingUpload upload,
      Finding finding,
      Outcome.@Nullable Reduced reduction) {
    RunOrigin origin = finding.origin();
    Inputs.validateParameters(origin.parameters());
    verifySettings(campaign, origin.target());
    Inputs.require(
        origin.model() == campaign.campaign().model()
            && origin.isolation() == campaign.campaign().isolation(),
        "the finding's model or isolation differs from that of campaign " + campaign.id());
    Counterexample counterexample = finding.counterexample();
    verifyProof(counterexample, origin.model());

    // Reports show the log of a key's first finding only.
    boolean keepsLog =
        !state.readLocal(view -> view.hasFinding(campaign.id(), upload.fingerprint().key()));
    return new Command.AddFinding(
        campaign.id(),
        upload.fingerprint(),
        upload.sampleKey(),
        ScheduleRef.forCounterexample(BlobHash.computeHash(upload.finding()).hex(), counterexample),
        upload.finding().length,
        origin,
        counterexample.failure().anomaly(),
        counterexample.failure().signature(),
        counterexample.failure().isConfirmable(),
        Inputs.keepHead(upload.host(), Inputs.MAX_NAME_LENGTH),
        Inputs.keepTail(upload.targetLog(), keepsLog ? Inputs.MAX_LOG_LENGTH : 0),
        upload.sightedAt(),
        reduction);
  }

  /** Replays apply the drawn settings. The reproduction of a retest has an earlier campaign's. */
  private void verifySettings(CampaignDefinition campaign, TargetSpec recorded) {
    recorded
        .settings()
        .forEach(
            (name, value) -> {
              boolean isDrawn =
                  recorded.alternatives().containsKey(name)
                      || campaign.campaign().target().alternatives().containsKey(name);
              Inputs.require(
                  !isDrawn || state.readLocal(view -> view.isSubmittedSetting(name, value)),
                  "no campaign lists the finding's value of the setting " + name);
            });
  }

  /** Verifies a reduced schedule, and stages its blob. */
  Outcome.Reduced stageReduction(TaskResult.Reduced result, ConsistencyModel model)
      throws IOException {
    Inputs.validateCause(result.cause());
    verifyProof(result.reduced(), model);
    return new Outcome.Reduced(schedules.stageSchedule(result.reduced(), null, ""), result.cause());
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
