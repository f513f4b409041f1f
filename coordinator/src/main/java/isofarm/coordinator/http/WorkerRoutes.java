package isofarm.coordinator.http;

import static io.javalin.http.HandlerType.DELETE;
import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.POST;
import static isofarm.coordinator.http.RequestBodies.readLargeJson;
import static isofarm.coordinator.http.RequestBodies.readSmallJson;

import io.javalin.http.Context;
import isofarm.api.ApiLimits;
import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.finding.Checkpoint;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.work.Exchange;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.OfflineResult;
import isofarm.api.work.ReplayBatch;
import isofarm.api.work.TaskReport;
import isofarm.config.Campaign;
import isofarm.config.Secrets;
import isofarm.coordinator.leader.FindingIntake;
import isofarm.coordinator.leader.Services;
import isofarm.coordinator.leader.TaskDispatcher;
import isofarm.coordinator.setup.Role;
import java.util.Set;

/** The routes of the worker token. */
final class WorkerRoutes {
  private static final Set<Role> ROLES = Set.of(Role.WORKER);

  /** A developer fetches a definition to replay a case. */
  private static final Set<Role> DEFINITION_ROLES = Set.of(Role.WORKER, Role.READ);

  /** A body up to this size needs no admission unless its route blocks. */
  private static final long MAX_UNLIMITED_BYTES = 64 << 10;

  /** The results of 32 seeds have 70 to 200 KB. */
  private static final long MAX_UNLIMITED_EXCHANGE_BYTES = 256 << 10;

  private final Services services;
  private final Router router;
  private final AdmissionLimit uploads = new AdmissionLimit("uploads", 48, 128L << 20);
  private final AdmissionLimit largeMessages = new AdmissionLimit("large messages", 48, 128L << 20);

  WorkerRoutes(Services services, Router router) {
    this.services = services;
    this.router = router;
  }

  void addRoutes() {
    addTaskRoutes();
    addFindingRoutes();

    router.addLeaderRoute(
        GET, "/v1/campaigns/{id}/definition", DEFINITION_ROLES, this::getDefinition);
  }

  private void addTaskRoutes() {
    TaskDispatcher dispatcher = services.dispatcher();
    router.addLeaderRoute(
        POST,
        "/v1/heartbeats",
        ROLES,
        context -> {
          Heartbeat heartbeat = readSmallJson(context, Heartbeat.class);
          router.recordClock(context, "host " + heartbeat.worker().host());
          return services.heartbeats().acceptHeartbeat(heartbeat);
        });
    addMessageRoute(
        "/v1/exchanges",
        MAX_UNLIMITED_EXCHANGE_BYTES,
        context -> {
          Exchange exchange = readLargeJson(context, Exchange.class);
          return RequestBodies.getLength(context) <= SmallBodyHandler.MAX_BYTE_COUNT
                  && exchange.reports().stream().anyMatch(TaskReport::hasSchedule)
              ? router.runBlocking(() -> dispatcher.exchangeTasks(exchange))
              : dispatcher.exchangeTasks(exchange);
        });
    addMessageRoute(
        "/v1/leases", context -> dispatcher.leaseTask(readLargeJson(context, LeaseRequest.class)));
    addMessageRoute(
        "/v1/replays",
        context -> dispatcher.exchangeReplays(readLargeJson(context, ReplayBatch.class)));
    addMessageRoute(
        "/v1/results",
        context -> dispatcher.reportResult(readLargeJson(context, TaskReport.class)));
    addMessageRoute(
        "/v1/campaigns/{id}/offline-results",
        context ->
            services
                .results()
                .recordOffline(
                    context.pathParam("id"), readLargeJson(context, OfflineResult.class)));
    router.addLeaderRoute(
        DELETE,
        "/v1/workers/{id}",
        ROLES,
        context -> dispatcher.removeWorker(context.pathParam("id")));
  }

  private void addFindingRoutes() {
    FindingIntake findings = services.findings();
    router.addLeaderRoute(
        POST,
        "/v1/campaigns/{id}/offers",
        ROLES,
        context ->
            services
                .offers()
                .answerOffer(context.pathParam("id"), readSmallJson(context, Offer.class)));
    addUploadRoute(
        "/v1/campaigns/{id}/findings",
        context ->
            findings.saveFinding(
                context.pathParam("id"), readLargeJson(context, FindingUpload.class)));
    addUploadRoute(
        "/v1/findings/{id}/checkpoints",
        context ->
            findings.saveCheckpoint(
                context.pathParam("id"), readLargeJson(context, Checkpoint.class)));
  }

  private <T> void addUploadRoute(String path, Router.Action<T> action) {
    router.addLeaderRoute(
        POST,
        path,
        ROLES,
        context ->
            uploads.runAdmitted(getAdmittedLength(context), () -> action.handleRequest(context)));
  }

  private <T> void addMessageRoute(String path, Router.Action<T> action) {
    addMessageRoute(path, MAX_UNLIMITED_BYTES, action);
  }

  private <T> void addMessageRoute(String path, long maxUnlimitedBytes, Router.Action<T> action) {
    router.addLeaderRoute(
        POST,
        path,
        ROLES,
        context ->
            RequestBodies.getLength(context) <= maxUnlimitedBytes
                ? action.handleRequest(context)
                : largeMessages.runAdmitted(
                    getAdmittedLength(context), () -> action.handleRequest(context)));
  }

  private static long getAdmittedLength(Context context) {
    long length = Math.max(0, RequestBodies.getLength(context));
    ApiLimits.requireWithinLimit(length, ApiLimits.MAX_JSON_BYTES);
    return length;
  }

  /**
   * The webhook URL is often a secret, and workers do not need it. Only they need the target's
   * secrets and the digests of its data files.
   */
  private CampaignDefinition getDefinition(Context context) {
    CampaignDefinition definition =
        services.state().readLocal(view -> view.getDefinition(context.pathParam("id")));
    Campaign campaign = definition.campaign().withWebhook(null);
    boolean isWorker = Authenticator.getRole(context).includesRole(Role.WORKER);
    if (!isWorker) {
      campaign = Secrets.hideCampaignSecrets(campaign);
    }
    return new CampaignDefinition(
        definition.id(),
        definition.uid(),
        campaign,
        definition.bundleHash(),
        definition.baselineId(),
        definition.waivedIds(),
        definition.submittedAt(),
        isWorker ? definition.dataDigests() : "");
  }
}
