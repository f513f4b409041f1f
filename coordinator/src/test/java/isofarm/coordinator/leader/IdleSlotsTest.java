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
  void latestHelperGetsTheNextJobAndOtherSlotsFollowAllHelpers() {
    IdleSlots idleSlots = new IdleSlots(TimeSource.SYSTEM);
    List<Boolean> helperFlags = List.of(false, true, true, false, true);
    for (int index = 0; index < helperFlags.size(); index++) {
      Slot slot = new Slot(new WorkerIdentity("worker", "host", helperFlags.size()), index);
      var unused =
          idleSlots.addSlot(
              new SlotRequest(slot, "request" + index, helperFlags.get(index)),
              Exchange.IDLE_TIMEOUT);
    }

    assertThat(idleSlots.iterateRequests())
        .toIterable()
        .extracting(request -> request.slot().index())
        .containsExactly(4, 2, 1, 0, 3);
  }
}
