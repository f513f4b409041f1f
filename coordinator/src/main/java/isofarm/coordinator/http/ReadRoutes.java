package isofarm.coordinator.http;

import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.PUT;

import io.javalin.http.Context;
import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.leader.ScheduleStore;
import isofarm.coordinator.leader.Services;
import isofarm.coordinator.setup.Role;
import isofarm.coordinator.state.ReportView;
import isofarm.replication.ReplicaStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * The routes of the read token. Those of the leader are linearizable, unless a stale read is
 * requested.
 */
final class ReadRoutes {
  private static final Set<Role> READERS = Set.of(Role.READ);
  private static final Set<Role> EVERYONE = Set.of(Role.READ, Role.WORKER);

  private final Services services;
  private final Router router;
  private final AdmissionLimit reads = new AdmissionLimit("reads", 32, Long.MAX_VALUE);
  private final AdmissionLimit scheduleReads =
      new AdmissionLimit("schedule downloads", 16, Long.MAX_VALUE);

  ReadRoutes(Services services, Router router) {
    this.services = services;
    this.router = router;
  }

  void addRoutes(Metrics metrics) {
    addReadRoute("/v1/campaigns", READERS, reads, this::listCampaigns);
    addReportRoute(
        "/v1/campaigns/{id}/report",
        (reports, context) -> {
          CampaignReport report = reports.getReport(context.pathParam("id"));
          return isStaleRead(context) ? report.markIncomplete() : report;
        });
    addReportRoute(
        "/v1/campaigns/{id}/seeds",
        (reports, context) -> reports.getSeeds(context.pathParam("id")));
    addReportRoute(
        "/v1/campaigns/{id}/findings",
        (reports, context) -> reports.listFindings(context.pathParam("id")));
    addReadRoute("/v1/status", READERS, reads, unused -> services.monitor().describeCluster());
    addReadRoute(
        "/v1/campaigns/{id}/target-failures/{index}", READERS, scheduleReads, this::downloadCrash);
    addScheduleRoutes();
    addSessionRoutes();
    addReplicaRoutes(metrics);
  }

  private void addScheduleRoutes() {
    ScheduleStore schedules = services.schedules();
    addScheduleRoute(
        "/v1/findings/{id}/history",
        context ->
            Router.writeStream(
                context,
                Authenticator.getRole(context).includesRole(Role.WORKER)
                    ? schedules.openHistory(context.pathParam("id"))
                    : schedules.openHistoryWithoutSecrets(context.pathParam("id"))));
    addScheduleRoute(
        "/v1/findings/{id}/best", context -> schedules.readBestSchedule(context.pathParam("id")));
    addScheduleRoute(
        "/v1/findings/{id}/reduced",
        context -> schedules.readReducedSchedule(context.pathParam("id")));
    addScheduleRoute(
        "/v1/findings/{id}/retest",
        context -> schedules.readRetestCase(context.pathParam("id"), false));
    addScheduleRoute(
        "/v1/findings/{id}/retained",
        context -> schedules.readRetestCase(context.pathParam("id"), true));
    addScheduleRoute("/v1/cases/{id}", context -> schedules.readCase(context.pathParam("id")));
    addScheduleRoute(
        "/v1/cases/{id}/confirmed",
        context -> schedules.readConfirmedCase(context.pathParam("id")));
  }

  /** Every replica serves the dashboard, and asks the leader about logouts. */
  private void addSessionRoutes() {
    String path = "/v1/sessions/{id}/logout";
    addReadRoute(
        path,
        READERS,
        reads,
        context ->
            services.state().readLocal(view -> view.hasSessionEnded(context.pathParam("id"))));
    router.addLeaderRoute(
        PUT,
        path,
        READERS,
        context -> {
          String id = context.pathParam("id");
          if (!id.matches(DashboardSession.ID_FORMAT)) {
            throw new ApiException(ErrorCode.INVALID, "a session id must be a UUID");
          }
          return services
              .state()
              .submitCommand(
                  new Command.EndSession(id, Instant.now().plus(DashboardSession.LIFETIME)),
                  Boolean.class);
        });
  }

  private void addReplicaRoutes(Metrics metrics) {
    router.addLocalRoute(
        GET, "/v1/replica", EVERYONE, unused -> services.monitor().describeReplica());
    // Load balancers and service managers probe without a token, so these replies name no cause.
    router.addPublicRoute(GET, "/health/live", unused -> true);
    router.addPublicRoute(
        GET,
        "/health/ready",
        unused -> {
          ReplicaStatus status = services.state().getReplica().getStatus();
          if (!status.isOpen() || status.leaderId() == null) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the replica is closed or has no leader");
          }
          return true;
        });
    router.addLocalRoute(
        GET,
        "/metrics",
        READERS,
        context -> {
          context.contentType(Metrics.CONTENT_TYPE).result(metrics.formatMetrics());
          return Router.Written.ALREADY;
        });
  }

  private Object downloadCrash(Context context) throws IOException {
    String text = context.pathParam("index");
    int index = text.matches("\\d{1,9}") ? Integer.parseInt(text) : -1;
    context
        .contentType("application/octet-stream")
        .result(services.schedules().readTargetFailure(context.pathParam("id"), index));
    return Router.Written.ALREADY;
  }

  private void addReportRoute(String path, BiFunction<ReportView, Context, Object> query) {
    addReadRoute(
        path,
        READERS,
        reads,
        context ->
            services
                .archives()
                .readCampaign(
                    context.pathParam("id"), view -> query.apply(view.getReports(), context)));
  }

  private <T> void addScheduleRoute(String path, Router.Action<T> action) {
    addReadRoute(
        path,
        EVERYONE,
        scheduleReads,
        context -> {
          Object reply = action.handleRequest(context);
          return reply == Router.Written.ALREADY ? reply : Router.streamJson(context, reply);
        });
  }

  private <T> void addReadRoute(
      String path, Set<Role> roles, AdmissionLimit limit, Router.Action<T> action) {
    router.addLocalRoute(
        GET,
        path,
        roles,
        context -> {
          if (isStaleRead(context)) {
            services.state().requireOpen();
            return limit.runAdmitted(0, () -> action.handleRequest(context));
          }
          router.requireLeader(context);
          return limit.runAdmitted(
              0,
              () -> {
                services.state().awaitReadBarrier();
                return action.handleRequest(context);
              });
        });
  }

  private static boolean isStaleRead(Context context) {
    return "true".equals(context.queryParam("stale"));
  }

  private List<CampaignSummary> listCampaigns(Context context) {
    String token = context.queryParam("token");
    String role = "own".equals(token) ? Authenticator.getRole(context).toString() : token;
    return services
        .state()
        .readLocal(
            view ->
                view.getReports().listCampaigns().stream()
                    .filter(
                        each ->
                            role == null
                                || role.equals(view.isRestricted(each.id()) ? "submit" : "admin"))
                    .toList());
  }
}
