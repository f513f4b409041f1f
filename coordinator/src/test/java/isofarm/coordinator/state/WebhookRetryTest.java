package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Submission;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookRetryTest {
  private static final int REFUSAL_COUNT = 20;

  /** The receiver refuses every call, so a notification stays in the state. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newGroupWithoutACaseIsAnnouncedWhenItsCampaignEnds(boolean isReduced) throws IOException {
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    receiver.start();
    try {
      NightDriver nights = new NightDriver();
      nights.webhook = "http://127.0.0.1:" + receiver.getAddress().getPort();
      nights.startNight(null);
      if (isReduced) {
        nights.farm.addReducedFinding("c1", "x", "key");
      } else {
        nights.farm.addFinding("c1", "x");
      }

      nights.finishNight();
      nights.farm.advanceSeconds(5);

      assertThat(nights.farm.machine.readState(StateView::listNotifications))
          .as("groups=%s", nights.listStatuses())
          .isNotEmpty();
    } finally {
      receiver.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findingThatArrivesAfterACancellationIsAnnouncedOnce(boolean hasEarlierFinding) {
    NightDriver nights = startNightWithWebhook();
    if (hasEarlierFinding) {
      nights.farm.addFinding("c1", "early");
    }
    nights.farm.cancelCampaign("c1");
    nights.farm.advanceSeconds(5);
    dismissNotifications(nights.farm);

    nights.farm.anomaly = "write-skew";
    String lateId = nights.farm.addFinding("c1", "late");
    nights.farm.advanceSeconds(5);

    assertThat(dismissNotifications(nights.farm)).containsExactly(lateId);
    nights.farm.addFinding("c1", "late");
    nights.farm.advanceSeconds(5);
    assertThat(dismissNotifications(nights.farm)).isEmpty();
  }

  @Test
  void findingThatReopensItsCampaignIsAnnouncedOnlyWithItsCase() {
    NightDriver nights = startNightWithWebhook();
    nights.startDrain();
    nights.finishNight();
    nights.farm.advanceSeconds(2);

    String lateId = nights.farm.addFinding("c1", "late");
    nights.farm.advanceSeconds(2);

    assertThat(nights.getReport().summary().state()).isEqualTo(CampaignState.DRAINING);
    assertThat(dismissNotifications(nights.farm)).isEmpty();
    Cause cause = FarmDriver.createCause("key", "late");
    nights.reduceFinding(lateId, cause);
    nights.publishFinding(lateId, nights.farm.createCase(4, Label.CONFIRMED, cause));
    nights.farm.advanceSeconds(2);
    assertThat(nights.farm.machine.readState(StateView::listNotifications)).containsOnlyKeys("g1");
  }

  /** Without the variable, the leader sends nothing, so each call stays in the state. */
  private static NightDriver startNightWithWebhook() {
    NightDriver nights = new NightDriver();
    nights.webhook = Submission.WEBHOOK_VARIABLE;
    nights.startNight(null);
    return nights;
  }

  /** Returns the case ids of the due calls, and records their delivery. */
  private static List<String> dismissNotifications(FarmDriver farm) {
    Map<String, Notification> due = farm.machine.readState(StateView::listNotifications);
    due.keySet().forEach(id -> farm.apply(new Command.DismissNotification(id), Boolean.class));
    return due.values().stream().map(each -> each.payload().caseId()).toList();
  }

  @Test
  void callOutlastsAnOutageOfItsReceiver() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(
              requestCount.incrementAndGet() > REFUSAL_COUNT ? 200 : 503, -1);
          exchange.close();
        });
    receiver.start();
    try {
      NightDriver nights = new NightDriver();
      nights.webhook = "http://127.0.0.1:" + receiver.getAddress().getPort();
      nights.startNight(null);
      nights.farm.publishCase("c1", "x", "key");
      nights.finishNight();

      await()
          .atMost(Duration.ofMinutes(2))
          .pollInterval(Duration.ofMillis(1))
          .until(
              () -> {
                nights.farm.advanceSeconds(100);
                return nights.farm.machine.readState(StateView::listNotifications).isEmpty();
              });

      assertThat(requestCount).hasValueGreaterThan(REFUSAL_COUNT);
    } finally {
      receiver.stop(0);
    }
  }
}
