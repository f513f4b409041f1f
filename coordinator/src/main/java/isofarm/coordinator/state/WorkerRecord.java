package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.api.work.WorkerIdentity;
import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.TreeSet;

/** One worker incarnation. */
@Stored
final class WorkerRecord {
  private static final int RECORDED_IDS_PER_SLOT = 16;

  /** The slot count can change between requests. */
  WorkerIdentity identity;

  final NavigableSet<Long> taskIds = new TreeSet<>();
  boolean live;
  long heardMillis;
  long seedCount;
  long transactionCount;
  long fuzzMillis;
  int spooledFindingCount;
  long diskBytes;

  /** The most recently recorded leases, so that a repeated report gets the first one's answer. */
  private final ArrayDeque<Long> recordedTaskIds = new ArrayDeque<>();

  @JsonCreator
  WorkerRecord(@JsonProperty("identity") WorkerIdentity identity) {
    this.identity = identity;
  }

  void markRecorded(long taskId) {
    recordedTaskIds.addLast(taskId);
    if (recordedTaskIds.size() > RECORDED_IDS_PER_SLOT * identity.slotCount()) {
      recordedTaskIds.removeFirst();
    }
  }

  boolean wasRecorded(long taskId) {
    return recordedTaskIds.contains(taskId);
  }
}
