package isofarm.coordinator.leader;

import isofarm.api.campaign.Submission;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.state.Notification;
import isofarm.coordinator.state.StateView;
import isofarm.report.Dashboard;
import isofarm.report.table.ReportPaths;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers the outbox of new-group notifications at least once. */
final class WebhookSender {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookSender.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The delay between attempts doubles from one second to 17 minutes. */
  private static final int MAX_DOUBLING_COUNT = 10;

  private final ReplicatedState state;
  private final Map<String, Attempt> attempts = new HashMap<>();
  private @Nullable HttpClient http;

  private record Attempt(int number, long retryNanos, CompletableFuture<?> completion) {}

  WebhookSender(ReplicatedState state) {
    this.state = state;
  }

  void sendDueNotifications() {
    URI endpoint = state.findLeader();
    if (endpoint == null) {
      return;
    }
    Map<String, Notification> outbox = state.readLocal(StateView::listNotifications);
    attempts.keySet().retainAll(outbox.keySet());
    // Any other call starts when those for introduced groups have ended, so that it arrives later.
    List<CompletableFuture<?>> introducedCalls = new ArrayList<>();
    for (boolean isIntroduced : List.of(true, false)) {
      CompletableFuture<?> start =
          CompletableFuture.allOf(introducedCalls.toArray(CompletableFuture[]::new))
              .exceptionally(unused -> null);
      outbox.forEach(
          (groupId, notification) -> {
            if (Boolean.TRUE.equals(notification.payload().introduced()) == isIntroduced) {
              introducedCalls.add(
                  startDueAttempt(groupId, notification, endpoint, start).completion());
            }
          });
    }
  }

  /** Returns the latest attempt, which is a new one that follows {@code start} if one is due. */
  private Attempt startDueAttempt(
      String groupId, Notification notification, URI endpoint, CompletableFuture<?> start) {
    long now = state.getClock().getNanos();
    Attempt last = attempts.get(groupId);
    if (last != null && (!last.completion().isDone() || now - last.retryNanos() < 0)) {
      return last;
    }
    int number = last == null ? 1 : last.number() + 1;
    long retryNanos =
        now + TimeUnit.SECONDS.toNanos(1L << Math.min(number - 1, MAX_DOUBLING_COUNT));
    Attempt attempt =
        new Attempt(
            number,
            retryNanos,
            start.thenCompose(unused -> sendNotification(groupId, notification, number, endpoint)));
    attempts.put(groupId, attempt);
    return attempt;
  }

  /** The URL is often a secret, so it is never logged. */
  private synchronized CompletableFuture<?> sendNotification(
      String groupId, Notification notification, int number, URI endpoint) {
    String url =
        notification.url().equals(Submission.WEBHOOK_VARIABLE)
            ? System.getenv(Submission.WEBHOOK_VARIABLE)
            : notification.url();
    if (url == null) {
      // The call stays in the outbox for the next `run`, whose replicas have the URL.
      return CompletableFuture.completedFuture(false);
    }
    if (http == null) {
      http =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .connectTimeout(TIMEOUT)
              .build();
    }
    Notification.Payload payload = notification.payload();
    URI link =
        endpoint.resolve(
            Dashboard.MOUNT
                + ReportPaths.getDashboardPath(
                    payload.campaignId(), ReportPaths.getCasePage(payload.caseId())));
    HttpRequest request =
        WebhookRequest.buildRequest(URI.create(url), payload, link).timeout(TIMEOUT).build();
    return http.sendAsync(request, WebhookRequest.createStatusHandler(request.uri()))
        .handle((response, failure) -> failure == null ? response.body() : 0)
        .thenCompose(
            status -> {
              boolean isDelivered = status / 100 == 2;
              if (!isDelivered) {
                LOG.warn(
                    "webhook attempt {} for group {} failed: {}",
                    number,
                    groupId,
                    status == 0 ? "no reply" : "status " + status);
              }
              return isDelivered
                  ? state.submitCommand(new Command.DismissNotification(groupId), Boolean.class)
                  : CompletableFuture.completedFuture(false);
            });
  }
}
