package isofarm.coordinator.leader;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.report.CaseSummary;
import isofarm.base.Json;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.coordinator.state.StateView;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.format.StepCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes checkpoints and cases as blobs, and reads them back. */
public final class ScheduleStore {
  private static final int FORMAT = 1;

  private final ReplicatedState state;
  private final ArchiveStore archives;
  private final DecodeBudget decodeBudget;

  /** The content of a blob, as gzipped JSON. */
  private record StoredSchedule(
      int format,
      Counterexample counterexample,
      @Nullable Minimality minimality,
      String targetLog) {
    StoredSchedule {
      if (format != FORMAT) {
        throw new IllegalStateException(
            "a stored schedule has format " + format + "; this version reads format " + FORMAT);
      }
    }
  }

  ScheduleStore(ReplicatedState state, ArchiveStore archives, DecodeBudget decodeBudget) {
    this.archives = archives;
    this.state = state;
    this.decodeBudget = decodeBudget;
  }

  /** Opens a finding in {@code FindingFormat} form. */
  public InputStream openHistory(String findingId) throws IOException {
    return archives.openFindingBlob(
        findingId, archives.getFinding(findingId).upload().history().hash());
  }

  /** Like {@link #openHistory}, but encodes the finding again if its origin holds secrets. */
  public InputStream openHistoryWithoutSecrets(String findingId) throws IOException {
    RunOrigin origin = archives.getFinding(findingId).upload().origin();
    RunOrigin hidden = origin.hideSecrets();
    return hidden.equals(origin)
        ? openHistory(findingId)
        : new ByteArrayInputStream(
            FindingFormat.encodeFinding(new Finding(hidden, readHistory(findingId))));
  }

  /**
   * Returns the id under which {@code history} is in an archived campaign, which no rule can see.
   */
  Optional<String> findArchivedId(String campaignId, ScheduleRef history) throws IOException {
    return archives.findArchivedId(campaignId, history.hash());
  }

  public Counterexample readBestSchedule(String findingId) throws IOException {
    ScheduleRef checkpoint = archives.getFinding(findingId).checkpoint();
    return checkpoint == null
        ? readHistory(findingId)
        : readSchedule(findingId, checkpoint).counterexample();
  }

  public Counterexample readReducedSchedule(String findingId) throws IOException {
    ScheduleRef reduced = archives.getFinding(findingId).reduced();
    return reduced == null
        ? readBestSchedule(findingId)
        : readSchedule(findingId, reduced).counterexample();
  }

  public Counterexample readHistory(String findingId) throws IOException {
    try (InputStream history = openHistory(findingId)) {
      return decodeBudget.readFinding(history.readAllBytes(), Finding::counterexample);
    }
  }

  public Case readCase(String caseId) throws IOException {
    StateView.StoredFinding finding = archives.getFinding(caseId);
    return assembleCase(
        caseId,
        finding,
        CaseSummary.isMaskedId(caseId) ? finding.retained() : finding.publishedCase());
  }

  public Case readConfirmedCase(String caseId) throws IOException {
    StateView.StoredFinding finding = archives.getFinding(caseId);
    return assembleCase(caseId, finding, finding.smallestConfirmed());
  }

  /** Returns the schedule of a retest. That of a pending finding has no replay counts. */
  public Case readRetestCase(String findingId, boolean retained) throws IOException {
    StateView.StoredFinding finding = archives.getFinding(findingId);
    if (retained || CaseSummary.isMaskedId(findingId) || finding.publishedCase() != null) {
      return readCase(retained ? findingId + CaseSummary.MASKED_SUFFIX : findingId);
    }
    Counterexample schedule =
        finding.checkpoint() == null ? readReducedSchedule(findingId) : readBestSchedule(findingId);
    RunOrigin origin =
        finding.checkpoint() == null
            ? finding.upload().origin()
            : finding.upload().selectOrigin(finding.checkpoint());
    return Case.forPendingFinding(
        findingId,
        finding.groupId(),
        new Finding(origin.hideSecrets(), schedule),
        finding.upload().origin().maskLog(finding.upload().targetLog()));
  }

  /**
   * Returns the steps of the target failure at {@code index} of a report, in {@code StepCodec}
   * form.
   */
  public byte[] readTargetFailure(String campaignId, int index) throws IOException {
    Optional<String> hash = state.readLocal(view -> view.findMigratedFailure(campaignId, index));
    if (hash.isPresent()) {
      return Files.readAllBytes(state.fetchBlob(hash.get()));
    }
    String findingId =
        archives.readCampaign(campaignId, view -> view.getTargetFailureId(campaignId, index));
    return StepCodec.encodeSteps(readHistory(findingId).steps());
  }

  ScheduleRef stageSchedule(
      Counterexample counterexample, @Nullable Minimality minimality, String targetLog)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      Json.MAPPER.writeValue(
          output, new StoredSchedule(FORMAT, counterexample, minimality, targetLog));
    }
    return ScheduleRef.forCounterexample(state.stageBytes(bytes.toByteArray()), counterexample);
  }

  private Case assembleCase(
      String caseId, StateView.StoredFinding finding, @Nullable CaseRef reference)
      throws IOException {
    if (reference == null) {
      throw new ApiException(ErrorCode.NOT_FOUND, "finding " + caseId + " has no such case yet");
    }
    StoredSchedule schedule = readSchedule(caseId, reference.schedule());
    return new Case(
        caseId,
        finding.groupId(),
        finding.upload().selectOrigin(reference.schedule()).hideSecrets(),
        schedule.counterexample(),
        reference.label(),
        reference.replays(),
        schedule.minimality(),
        finding.publishedAfterSeconds(),
        finding.upload().origin().maskLog(schedule.targetLog()));
  }

  private StoredSchedule readSchedule(String findingId, ScheduleRef reference) throws IOException {
    try (InputStream input =
        new GZIPInputStream(archives.openFindingBlob(findingId, reference.hash()))) {
      return Json.MAPPER.readValue(DecodeBudget.meterJson(input), StoredSchedule.class);
    }
  }
}
