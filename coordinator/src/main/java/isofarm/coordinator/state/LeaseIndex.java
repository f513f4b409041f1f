package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.FairShares;
import isofarm.coordinator.queue.Slot;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leases by campaign, by request and by slot, so that no frequent query reads all of them. It
 * is derived from {@link FarmState#leases}, and is not stored. Only {@link #findLease(long)} may be
 * called without the state's lock.
 */
final class LeaseIndex {
  /**
   * A slot still counts toward a campaign for this long after its lease. Otherwise each slot that
   * awaits its next lease would cause another one to change to its campaign.
   */
  private static final long VACANCY_DELAY_MILLIS = 1_000;

  private final Map<Long, Lease> leasesByTaskId = new ConcurrentHashMap<>();
  private final Map<String, CampaignLeases> campaignsById = new HashMap<>();
  private final Map<String, WorkerLeases> workersById = new HashMap<>();

  /** In the order in which their leases ended. */
  private final Queue<SlotUse> endedUses = new ArrayDeque<>();

  private static final class CampaignLeases {
    /** In the order of their task ids. */
    final Set<Lease> leases = new LinkedHashSet<>();

    int occupiedCoreCount;

    /** The last time at which a lease of the campaign ended. */
    long lastEndMillis = Long.MIN_VALUE;
  }

  private static final class WorkerLeases {
    final Map<String, Lease> leasesByRequestId = new HashMap<>();
    final Map<Integer, SlotUse> usesBySlotIndex = new HashMap<>();
  }

  /** The latest lease of a slot. */
  private static final class SlotUse {
    final Lease lease;
    final CampaignLeases campaign;

    /** The cores that the slot adds to the campaign's {@code occupiedCoreCount}. */
    int coreCount;

    long endMillis = Long.MAX_VALUE;

    SlotUse(Lease lease, CampaignLeases campaign) {
      this.lease = lease;
      this.campaign = campaign;
      coreCount = lease.grant.coreCount();
      campaign.occupiedCoreCount += coreCount;
    }

    void vacateSlot() {
      campaign.occupiedCoreCount -= coreCount;
      coreCount = 0;
    }
  }

  /** Adds a lease whose task id is higher than all earlier ones. */
  void addLease(Lease lease, long nowMillis) {
    CampaignLeases campaign = getCampaign(lease.getTask().campaignId());
    campaign.leases.add(lease);
    leasesByTaskId.put(lease.getTask().taskId(), lease);
    WorkerLeases worker =
        workersById.computeIfAbsent(lease.getWorkerId(), id -> new WorkerLeases());
    worker.leasesByRequestId.put(lease.grant.requestId(), lease);
    SlotUse previous =
        worker.usesBySlotIndex.put(lease.grant.slot().index(), new SlotUse(lease, campaign));
    if (previous != null) {
      previous.vacateSlot();
    }
    vacateIdleSlots(nowMillis);
  }

  void removeLease(Lease lease, long nowMillis) {
    CampaignLeases campaign = getCampaign(lease.getTask().campaignId());
    campaign.leases.remove(lease);
    leasesByTaskId.remove(lease.getTask().taskId());
    campaign.lastEndMillis = nowMillis;
    WorkerLeases worker = requireNonNull(workersById.get(lease.getWorkerId()));
    worker.leasesByRequestId.remove(lease.grant.requestId());
    SlotUse use = requireNonNull(worker.usesBySlotIndex.get(lease.grant.slot().index()));
    if (use.lease.equals(lease)) {
      use.endMillis = nowMillis;
      endedUses.add(use);
    }
  }

  /** Forgets a worker whose leases have ended. */
  void removeWorker(String workerId) {
    WorkerLeases worker = workersById.remove(workerId);
    if (worker != null) {
      worker.usesBySlotIndex.values().forEach(SlotUse::vacateSlot);
    }
  }

  /** Returns a view, in the order of the task ids. */
  Collection<Lease> getLeases(CampaignRecord campaign) {
    CampaignLeases leases = campaignsById.get(campaign.getId());
    return leases == null ? List.of() : leases.leases;
  }

  /** Returns a view, in no defined order. */
  Collection<Lease> getLeases(String workerId) {
    WorkerLeases worker = workersById.get(workerId);
    return worker == null ? List.of() : worker.leasesByRequestId.values();
  }

  /** Visits the grants of the worker's leases whose slots have had no later one. */
  void visitRunningLeases(String workerId, Consumer<Command.GrantLease> visitor) {
    WorkerLeases worker = workersById.get(workerId);
    if (worker != null) {
      for (SlotUse use : worker.usesBySlotIndex.values()) {
        if (use.endMillis == Long.MAX_VALUE) {
          visitor.accept(use.lease.grant);
        }
      }
    }
  }

  Optional<Lease> findLease(long taskId) {
    return Optional.ofNullable(leasesByTaskId.get(taskId));
  }

  Optional<Lease> findLease(String workerId, String requestId) {
    WorkerLeases worker = workersById.get(workerId);
    return Optional.ofNullable(worker == null ? null : worker.leasesByRequestId.get(requestId));
  }

  /** Returns whether the slot of {@code lease} has had no later one. */
  boolean isLatest(Lease lease) {
    SlotUse use = findUse(lease.grant.slot());
    return use != null && use.lease.equals(lease);
  }

  /** Returns the campaign of the slot's latest lease. */
  FairShares.@Nullable Occupant findOccupant(Slot slot) {
    SlotUse use = findUse(slot);
    return use == null
        ? null
        : new FairShares.Occupant(use.lease.getTask().campaignId(), use.coreCount);
  }

  /**
   * Returns the cores of the slots whose latest lease is the campaign's, and is current or recent.
   */
  int countOccupiedCores(CampaignRecord campaign, long nowMillis) {
    vacateIdleSlots(nowMillis);
    return getCampaign(campaign.getId()).occupiedCoreCount;
  }

  /** Returns {@code Long.MIN_VALUE} if no lease of the campaign has ended in this index. */
  long getLastEndMillis(CampaignRecord campaign) {
    return getCampaign(campaign.getId()).lastEndMillis;
  }

  private void vacateIdleSlots(long nowMillis) {
    while (!endedUses.isEmpty()
        && (endedUses.element().coreCount == 0
            || nowMillis - endedUses.element().endMillis >= VACANCY_DELAY_MILLIS)) {
      endedUses.remove().vacateSlot();
    }
  }

  private @Nullable SlotUse findUse(Slot slot) {
    WorkerLeases worker = workersById.get(slot.worker().id());
    return worker == null ? null : worker.usesBySlotIndex.get(slot.index());
  }

  private CampaignLeases getCampaign(String campaignId) {
    return campaignsById.computeIfAbsent(campaignId, id -> new CampaignLeases());
  }
}
