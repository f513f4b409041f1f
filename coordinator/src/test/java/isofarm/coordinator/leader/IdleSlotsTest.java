package isofarm.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.work.Exchange;
import isofarm.api.work.WorkerIdentity;
import isofarm.base.TimeSource;
import isofarm.coordinator.queue.Slot;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleSlotsTest {
  @Test
  void amongEqualIndexesTheLatestHelperIsFirstAndOtherSlotsFollowAllHelpers() {
    IdleSlots idleSlots = new IdleSlots(TimeSource.SYSTEM);
    List<Boolean> helperFlags = List.of(false, true, true, false, true);
    for (int index = 0; index < helperFlags.size(); index++) {
      Slot slot = new Slot(new WorkerIdentity("w" + index, "host", 1), 0);
      var unused =
          idleSlots.addSlot(
              new SlotRequest(slot, "request" + index, helperFlags.get(index)),
              Exchange.IDLE_TIMEOUT);
    }

    assertThat(idleSlots.iterateRequests())
        .toIterable()
        .extracting(request -> request.slot().worker().id())
        .containsExactly("w4", "w2", "w1", "w0", "w3");
  }

  @Test
  void jobsGoToAllWorkersInTurn() {
    IdleSlots idleSlots = new IdleSlots(TimeSource.SYSTEM);
    for (String workerId : List.of("a", "b")) {
      for (int index = 0; index < 2; index++) {
        Slot slot = new Slot(new WorkerIdentity(workerId, workerId, 2), index);
        var unused =
            idleSlots.addSlot(
                new SlotRequest(slot, workerId + index, false), Exchange.IDLE_TIMEOUT);
      }
    }

    assertThat(idleSlots.iterateRequests())
        .toIterable()
        .extracting(SlotRequest::requestId)
        .containsExactly("a0", "b0", "a1", "b1");
  }
}
