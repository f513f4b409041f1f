package isofarm.coordinator.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.base.Json;
import isofarm.coordinator.Samples;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class DecodeBudgetTest {
  private final DecodeBudget budget = new DecodeBudget(4 << 20);

  @Test
  void findingBeyondTheBudgetIsRefusedAndSmallerOnesStillPass() {
    assertThatThrownBy(() -> budget.readFinding(encodeFinding(50_000), Finding::origin))
        .hasMessageContaining("more than 1 MiB");
    for (int repeat = 0; repeat < 5; repeat++) {
      assertThat(budget.readFinding(encodeFinding(100), Finding::origin).seed()).isEqualTo(7);
    }
  }

  @Test
  void shortStringsAreChargedWithTheirHeapSize() {
    Counterexample valid = Samples.createLostUpdate(0);
    Step scan =
        new Step(
            9,
            new Request(Verb.SCAN, "a", "z"),
            new Reply.Rows(Collections.nCopies(200_000, "abc")),
            0);
    byte[] finding =
        Samples.createUpload("shape", 7, new Counterexample(List.of(scan), valid.failure()))
            .finding();

    assertThatThrownBy(() -> budget.readFinding(finding, Finding::origin))
        .hasMessageContaining("needs more than 4 MiB");
  }

  @Test
  void jsonIsChargedWithTheSizeOfItsTree() {
    assertThatThrownBy(() -> budget.runRequest(() -> parseObjects(100_000)))
        .hasMessageContaining("needs more than 4 MiB");
  }

  @Test
  void decodedFindingStaysChargedUntilItsRequestEnds() throws Exception {
    CompletableFuture<Void> reply = new CompletableFuture<>();
    var unused =
        budget.runRequest(() -> budget.readFinding(encodeFinding(3_000), finding -> reply));

    assertThatThrownBy(() -> budget.runRequest(() -> parseObjects(15_000)))
        .isInstanceOfSatisfying(
            ApiException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED));
    reply.complete(null);
    assertThat(budget.runRequest(() -> parseObjects(15_000))).hasSize(15_000);
  }

  private static List<?> parseObjects(int objectCount) throws IOException {
    byte[] json = Collections.nCopies(objectCount, "{}").toString().getBytes(UTF_8);
    return Json.MAPPER.readValue(
        DecodeBudget.meterJson(new ByteArrayInputStream(json)), List.class);
  }

  private static byte[] encodeFinding(int paddingCount) {
    return Samples.createUpload("shape", 7, Samples.createLostUpdate(paddingCount)).finding();
  }

  @Test
  void requestsThatHoldTheWholeBudgetDoNotBlockEachOther() throws Exception {
    Semaphore freeMebibytes = new Semaphore(4);
    List<Runnable> requests = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      HeapReservation reservation = new HeapReservation(freeMebibytes, 4);
      reservation.chargeBytes(2 << 20);
      requests.add(
          () -> {
            reservation.reserveBytes(2 << 20);
            reservation.releaseAllBytes();
          });
    }

    CompletableFuture<Void> first = CompletableFuture.runAsync(requests.get(0));
    requests.get(1).run();
    first.get();

    assertThat(freeMebibytes.availablePermits()).isEqualTo(4);
  }
}
