package isofarm.coordinator.leader;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Identifier;
import isofarm.api.campaign.Submission;
import isofarm.api.report.CaseSummary;
import isofarm.api.status.Member;
import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.state.StateView;
import isofarm.history.run.RunParameters;
import isofarm.replication.Peer;
import isofarm.search.SearchGuide;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The operations of the admin token. Each blocks until it is committed. */
public final class Administration {

  private static final int MAX_NOTE_LENGTH = 16_384;
  private static final Duration MAX_DURATION = Duration.ofDays(3650);
  private static final Instant MAX_DEADLINE = Instant.parse("9999-01-01T00:00:00Z");

  private final ReplicatedState state;
  private final ArchiveStore archives;
  private final ClusterConfig config;

  Administration(ReplicatedState state, ArchiveStore archives, ClusterConfig config) {
    this.archives = archives;
    this.state = state;
    this.config = config;
  }

  public Identifier submitCampaign(Submission submission) {
    Inputs.requireName("idempotency_key", submission.idempotencyKey(), 4 * Inputs.MAX_NAME_LENGTH);
    validateCampaign(submission.campaign());
    requirePermittedPriority(submission);
    requireSameSubmission(submission);
    boolean reopens =
        submission.resume() && state.readLocal(view -> view.hasUnfinishedWork(submission));

    Identifier id =
        state.submitCommand(new Command.Submit(submission, reopens, null), Identifier.class).join();
    // A concurrent submission can have taken the key.
    requireSameSubmission(submission);
    return id;
  }

  /** The priority is the weight of a campaign's share, so a high one starves all others. */
  private static void requirePermittedPriority(Submission submission) {
    int priority = submission.campaign().priority();
    if (submission.restricted() && priority > Campaign.DEFAULT_PRIORITY) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "priority "
              + priority
              + " needs the admin token; submit with --priority "
              + Campaign.DEFAULT_PRIORITY);
    }
  }

  private void requireSameSubmission(Submission submission) {
    state.readLocal(
        view -> {
          view.requireSameSubmission(submission, state.getClock().getWallTime());
          return true;
        });
  }

  public Identifier cancelCampaign(String campaignId, boolean unreported) {
    return state.submitCommand(new Command.Cancel(campaignId, unreported), Identifier.class).join();
  }

  public Identifier awaitVerdict(String campaignId) {
    return state.submitCommand(new Command.AwaitVerdict(campaignId), Identifier.class).join();
  }

  public Identifier acknowledgeVerdict(String campaignId) {
    return state.submitCommand(new Command.AcknowledgeVerdict(campaignId), Identifier.class).join();
  }

  public Identifier saveBundle(String expectedHash, InputStream content) throws IOException {
    String hash = state.getReplica().stageBlob(content).hex();
    Inputs.require(
        hash.equals(expectedHash), "the bundle's SHA-256 is " + hash + ", not " + expectedHash);
    state.submitCommand(new Command.AddBundle(hash), List.of(hash), Boolean.class).join();
    return new Identifier(hash);
  }

  public Identifier editGroup(String groupId, GroupEdit edit) {
    Inputs.require(
        !(edit instanceof GroupEdit.Annotate annotate
            && annotate.note().length() > MAX_NOTE_LENGTH),
        "note must have at most " + MAX_NOTE_LENGTH + " characters");
    state.awaitReadBarrier();
    return state
        .submitCommand(state.readLocal(view -> view.planEdit(groupId, edit)), Identifier.class)
        .join();
  }

  public Identifier acceptBuild(String campaignId) {
    return state.submitCommand(new Command.AcceptBuild(campaignId), Identifier.class).join();
  }

  public Identifier deleteFinding(String findingId) throws IOException {
    String ownerId = CaseSummary.parseFindingId(findingId);
    if (!ownerId.equals(findingId)) {
      throw new ApiException(
          ErrorCode.NOT_FOUND,
          "unknown finding '"
              + findingId
              + "'; a masked case is deleted with its finding, "
              + ownerId);
    }
    if (!state.readLocal(view -> view.isDeleted(findingId))) {
      // The state machine cannot tell whether an archive holds the finding.
      StateView.StoredFinding unused = archives.getFinding(findingId);
    }
    state.submitCommand(new Command.DeleteFinding(findingId), Boolean.class).join();
    return new Identifier(findingId);
  }

  public List<Member> changeMembers(List<Member> members) {
    ClusterConfig newConfig = new ClusterConfig(ClusterConfig.FORMAT, members, config.tls());
    Map<String, URI> endpoints =
        members.stream().collect(Collectors.toMap(Member::id, newConfig::formatEndpoint));
    List<Peer> peers = members.stream().map(ClusterConfig::convertToPeer).toList();
    for (Peer current : state.getReplica().getStatus().members()) {
      Inputs.require(
          !endpoints.containsKey(current.id()) || peers.contains(current),
          "replica " + current.id() + " has another address; a new address needs a new id");
    }
    // The endpoints go first, because this replica may not be a member afterwards.
    state.submitCommand(new Command.SetEndpoints(endpoints), Boolean.class).join();
    state.getReplica().changeMembership(peers).join();
    return members;
  }

  private static void validateCampaign(Campaign campaign) {
    Inputs.requireName("campaign.name", campaign.name(), Inputs.MAX_NAME_LENGTH);
    // Every later lease request asks the guide, so a campaign that it refuses must not get in.
    SearchGuide.validateStrategy(campaign.search().strategy());
    RunParameters unused = new SearchGuide(campaign).chooseParameters(0);
    TargetSpec target = campaign.target();
    for (Duration duration :
        List.of(
            campaign.duration(),
            campaign.drainTimeout(),
            Objects.requireNonNullElse(campaign.coreTime(), Duration.ZERO),
            target.startTimeout(),
            target.statementTimeout())) {
      Inputs.require(
          !duration.isNegative() && duration.compareTo(MAX_DURATION) <= 0,
          "durations must be 0 to " + MAX_DURATION.toDays() + " days, got " + duration);
    }
    Integer seedCount = campaign.seedCount();
    Inputs.require(
        seedCount == null || (seedCount > 0 && campaign.coreTime() == null),
        "seed_count must be positive, and excludes core_time");
    Instant deadline = campaign.deadline();
    Inputs.require(
        deadline == null || (deadline.isAfter(Instant.EPOCH) && deadline.isBefore(MAX_DEADLINE)),
        "deadline must be between 1970 and 9999");
    if (campaign.webhook() != null && !campaign.webhook().equals(Submission.WEBHOOK_VARIABLE)) {
      Campaign.parseWebhook(campaign.webhook());
    }
  }
}
