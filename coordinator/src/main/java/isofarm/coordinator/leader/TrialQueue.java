package isofarm.coordinator.leader;

import isofarm.api.trial.Trial;
import isofarm.api.trial.TrialBatch;
import isofarm.api.trial.TrialBatchReply;
import isofarm.api.trial.TrialClaim;
import isofarm.api.trial.TrialClaimReply;
import isofarm.api.trial.TrialPoll;
import isofarm.api.trial.TrialPollReply;
import isofarm.api.trial.TrialResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The replays that shrinking slots have posted for other slots, in bounded memory.
 *
 * <p>Owners with short schedules are served first, and among those the oldest. With equal shares,
 * no shrink of a flood would finish before the last one; see journal/spread-replay.md. An owner
 * that gets no helper still replays on its own slot.
 */
public final class TrialQueue {
  static final long MAX_BYTES = 128L << 20;
  static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(15);
  static final Duration OWNER_TIMEOUT = Duration.ofSeconds(90);

  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  /** Schedules below this encoded size have the same priority. */
  private static final int SHORT_SCHEDULE_BYTES = 4096;

  private static final Comparator<Owner> PRIORITY =
      Comparator.<Owner>comparingInt(owner -> owner.sizeClass)
          .thenComparingLong(owner -> owner.sequenceNumber);

  private final LongSupplier nanoClock;
  private final Supplier<Integer> helperSlotCount;
  private final Map<String, Owner> owners = new LinkedHashMap<>();
  private final Map<String, Entry> entries = new HashMap<>();

  /** By trial id, when the claiming worker last listed the trial. */
  private final Map<String, Long> claimNanos = new HashMap<>();

  private final WaitQueue helpers = new WaitQueue();
  private long byteCount;
  private long ownerCount;

  private static final class Owner {
    final Map<String, Trial> queued = new LinkedHashMap<>();
    final Map<String, TrialResult> results = new LinkedHashMap<>();
    final WaitQueue polls = new WaitQueue();
    final long sequenceNumber;
    long heardNanos;

    /** The last posted schedule's size in short schedules, rounded down to a power of two. */
    int sizeClass;

    Owner(long sequenceNumber) {
      this.sequenceNumber = sequenceNumber;
    }
  }

  /** A trial that is queued, claimed or finished, and the memory that it is charged for. */
  private record Entry(Owner owner, long byteCount) {}

  TrialQueue(LongSupplier nanoClock, Supplier<Integer> helperSlotCount) {
    this.nanoClock = nanoClock;
    this.helperSlotCount = helperSlotCount;
  }

  public TrialBatchReply postTrials(TrialBatch batch) {
    List<String> refusedIds = addTrials(batch);
    helpers.wakeWaiters(batch.trials().size());
    return new TrialBatchReply(refusedIds, countHelpers(batch.ownerId()));
  }

  public CompletableFuture<TrialPollReply> pollResults(TrialPoll poll) {
    CompletableFuture<Boolean> wakeUp = CompletableFuture.completedFuture(true);
    synchronized (this) {
      Owner owner = markHeard(poll.ownerId());
      if (owner.results.isEmpty() && entries.keySet().containsAll(poll.awaitedIds())) {
        wakeUp = owner.polls.addWaiter(() -> true, poll.maxWait());
      }
    }
    return wakeUp.thenApply(unused -> takeResults(poll));
  }

  public CompletableFuture<TrialClaimReply> claimNextTrial(TrialClaim claim) {
    if (claim.previous() != null) {
      addResult(claim.previous()).ifPresent(owner -> owner.polls.wakeAllWaiters());
    }
    synchronized (this) {
      Optional<Trial> trial = claimTrial();
      if (trial.isPresent()) {
        return CompletableFuture.completedFuture(new TrialClaimReply(trial.get()));
      }
      return helpers
          .addWaiter(() -> countClaimable() > 0, claim.maxWait())
          .thenApply(unused -> new TrialClaimReply(claimTrial().orElse(null)));
    }
  }

  /** Claims the oldest trial of the owner with the highest priority. */
  synchronized Optional<Trial> claimTrial() {
    if (countClaimable() == 0) {
      return Optional.empty();
    }
    Owner owner =
        owners.values().stream().filter(each -> !each.queued.isEmpty()).min(PRIORITY).orElseThrow();
    Trial trial = owner.queued.values().iterator().next();
    owner.queued.remove(trial.id());
    claimNanos.put(trial.id(), nanoClock.getAsLong());
    return Optional.of(trial);
  }

  synchronized int countClaimable() {
    int queuedCount = owners.values().stream().mapToInt(owner -> owner.queued.size()).sum();
    return queuedCount == 0
        ? 0
        : Math.max(0, Math.min(queuedCount, getHelperLimit() - claimNanos.size()));
  }

  synchronized void renewClaims(List<String> trialIds) {
    trialIds.forEach(id -> claimNanos.replace(id, nanoClock.getAsLong()));
  }

  /** Forgets the trials of silent helpers, whose owners then post them again, and silent owners. */
  void expireTrials() {
    long now = nanoClock.getAsLong();
    Set<Owner> affectedOwners = new HashSet<>();
    synchronized (this) {
      owners.values().removeIf(owner -> now - owner.heardNanos >= OWNER_TIMEOUT.toNanos());
      for (Map.Entry<String, Entry> entry : List.copyOf(entries.entrySet())) {
        Owner owner = entry.getValue().owner();
        if (now - owner.heardNanos >= OWNER_TIMEOUT.toNanos()
            || now - claimNanos.getOrDefault(entry.getKey(), now) >= CLAIM_TIMEOUT.toNanos()) {
          removeTrial(entry.getKey());
          affectedOwners.add(owner);
        }
      }
    }
    affectedOwners.forEach(owner -> owner.polls.wakeAllWaiters());
  }

  void removeAllTrials() {
    List<Owner> formerOwners;
    synchronized (this) {
      List.copyOf(entries.keySet()).forEach(this::removeTrial);
      formerOwners = List.copyOf(owners.values());
    }
    formerOwners.forEach(owner -> owner.polls.wakeAllWaiters());
    helpers.wakeAllWaiters();
  }

  private synchronized List<String> addTrials(TrialBatch batch) {
    Owner owner = markHeard(batch.ownerId());
    batch.cancelledIds().forEach(this::removeTrial);
    List<String> refusedIds = new ArrayList<>();
    for (Trial trial : batch.trials()) {
      if (entries.containsKey(trial.id())) {
        continue;
      }
      if (addEntry(trial.id(), owner, trial.schedule(), MAX_BYTES)) {
        owner.queued.put(trial.id(), trial);
        owner.sizeClass = Integer.highestOneBit(trial.schedule().length / SHORT_SCHEDULE_BYTES);
      } else {
        refusedIds.add(trial.id());
      }
    }
    return refusedIds;
  }

  /** Results have a reserve beyond the limit on trials, so that a full queue still drains. */
  private synchronized Optional<Owner> addResult(TrialResult result) {
    Entry entry = entries.get(result.trialId());
    if (entry == null) {
      return Optional.empty();
    }
    removeTrial(result.trialId());
    if (addEntry(result.trialId(), entry.owner(), result.content(), 2 * MAX_BYTES)) {
      entry.owner().results.put(result.trialId(), result);
    }
    return Optional.of(entry.owner());
  }

  private synchronized TrialPollReply takeResults(TrialPoll poll) {
    List<String> lostIds =
        poll.awaitedIds().stream().filter(id -> !entries.containsKey(id)).toList();
    List<TrialResult> results = List.copyOf(markHeard(poll.ownerId()).results.values());
    results.forEach(result -> removeTrial(result.trialId()));
    return new TrialPollReply(results, lostIds, countHelpers(poll.ownerId()));
  }

  /** Returns the helpers that owners of higher priority leave; one is offered in any case. */
  private synchronized int countHelpers(String ownerId) {
    Owner owner = markHeard(ownerId);
    long precedingCount =
        entries.values().stream()
            .filter(entry -> PRIORITY.compare(entry.owner(), owner) < 0)
            .count();
    int limit = getHelperLimit();
    return (int) Math.min(limit, Math.max(1, limit - precedingCount));
  }

  private int getHelperLimit() {
    return helperSlotCount.get();
  }

  private Owner markHeard(String ownerId) {
    Owner owner = owners.computeIfAbsent(ownerId, unused -> new Owner(ownerCount++));
    owner.heardNanos = nanoClock.getAsLong();
    return owner;
  }

  private boolean addEntry(String id, Owner owner, byte[] content, long maxByteCount) {
    Entry entry = new Entry(owner, (long) ENTRY_OVERHEAD_BYTES + id.length() + content.length);
    if (byteCount + entry.byteCount() > maxByteCount) {
      return false;
    }
    byteCount += entry.byteCount();
    entries.put(id, entry);
    return true;
  }

  private void removeTrial(String id) {
    Entry entry = entries.remove(id);
    if (entry != null) {
      byteCount -= entry.byteCount();
      entry.owner().queued.remove(id);
      entry.owner().results.remove(id);
      claimNanos.remove(id);
    }
  }
}
