package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.api.work.WorkerIdentity;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One worker incarnation. */
@Stored
final class WorkerRecord {
  private static final int RECORDED_IDS_PER_SLOT = 16;

  /** The slot count can change between requests. */
  WorkerIdentity identity;

  final NavigableSet<Long> taskIds = new TreeSet<>();
  boolean live;
  long heardMillis;

  /** The time of the first contact; 0 before format 4. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long joinedMillis;

  long seedCount;
  long transactionCount;
  long fuzzMillis;
  int spooledFindingCount;
  long diskBytes;

  /** See {@link isofarm.api.work.Heartbeat#unsentCampaignIds}. */
  @Nullable List<String> unsentCampaignIds;

  /** By slot index, the {@code max_instances} of the instances that the slot may still run. */
  final NavigableMap<Integer, Integer> instanceLimits = new TreeMap<>();

  /** The most recently recorded leases, so that a repeated report gets the first one's answer. */
  private final ArrayDeque<Long> recordedTaskIds = new ArrayDeque<>();

  /** The leases that have ended without their own result, since this replica read the record. */
  @JsonIgnore long revokedLeaseCount;

  @JsonCreator
  WorkerRecord(@JsonProperty("identity") WorkerIdentity identity) {
    this.identity = identity;
  }

  boolean hasUnsentData(String campaignId) {
    return unsentCampaignIds == null
        ? spooledFindingCount > 0
        : unsentCampaignIds.contains(campaignId);
  }

  /** Notes that the lease {@code taskId}, which has just ended, did so with its result. */
  void markRecorded(long taskId) {
    revokedLeaseCount--;
    recordedTaskIds.addLast(taskId);
    if (recordedTaskIds.size() > RECORDED_IDS_PER_SLOT * identity.slotCount()) {
      recordedTaskIds.removeFirst();
    }
  }

  boolean wasRecorded(long taskId) {
    // The result in question is nearly always one of the latest.
    for (Iterator<Long> ids = recordedTaskIds.descendingIterator(); ids.hasNext(); ) {
      if (ids.next() == taskId) {
        return true;
      }
    }
    return false;
  }
}
