package isofarm.worker.replay;

import isofarm.base.TimeSource;
import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The replays of one task that are waiting or posted to the coordinator, oldest first. A replay's
 * result comes only from where it is now: taking the faster of two would bias the counts behind
 * labels. Thread-safe.
 */
final class ReplayQueue {
  /** A replay job costs two log commits and four requests, so faster replays stay local. */
  static final Duration MIN_REMOTE_DURATION = Duration.ofMillis(100);

  /** The round trip of a replay job in a drain, whose idle slots also take replays this slow. */
  private static final Duration MIN_IDLE_DURATION = Duration.ofMillis(20);

  /** A posted replay is overdue after this many times the duration of recent local ones. */
  private static final int OVERDUE_FACTOR = 2;

  /** The number of local durations that are kept. */
  private static final int DURATION_COUNT = 16;

  /** The second replay spares a helper the round trip through the owner. */
  private static final int POSTED_PER_HELPER = 2;

  private static final int MAX_HELPER_COUNT = 63;
  private static final int MAX_IDLE_COUNT = 127;
  private static final long OVERDUE_POLL_MILLIS = 10;

  /** The age at which the counts of slots are requested again while the local slot replays. */
  private static final Duration MAX_COUNT_AGE = Duration.ofSeconds(1);

  /** One requested replay. */
  record Entry(
      long id,
      List<Step> schedule,
      ReplayMode mode,
      boolean reusesInstance,
      CompletableFuture<Replay> result) {}

  /** The content of the next exchange with the coordinator. */
  record Changes(List<Entry> added, List<Long> cancelledIds, List<Long> awaitedIds) {}

  private final TimeSource clock;
  private final AtomicLong lastId;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private final Map<Long, Long> postNanosById = new LinkedHashMap<>();
  private final Set<Long> localOnlyIds = new HashSet<>();

  /** The results that nobody awaits yet. The local slot stays free for the others. */
  private final IdentityHashMap<CompletableFuture<Replay>, Boolean> speculativeResults =
      new IdentityHashMap<>();

  private final List<Long> cancelledIds = new ArrayList<>();
  private final Map<ReplayMode, Deque<Duration>> localDurations = new EnumMap<>(ReplayMode.class);
  private boolean latestReusesInstance = true;
  private int helperCount;
  private int idleCount;
  private long exchangeNanos;
  private boolean isHelperCountStale = true;
  private boolean isLocalSlotIdle = true;

  ReplayQueue(TimeSource clock, AtomicLong lastId) {
    this.lastId = lastId;
    exchangeNanos = clock.getNanos();
    this.clock = clock;
  }

  synchronized CompletableFuture<Replay> addReplay(List<Step> schedule, ReplayMode mode) {
    latestReusesInstance =
        mode == ReplayMode.ACCELERATED && SandboxSteps.findSeed(schedule).isEmpty();
    Entry entry =
        new Entry(
            lastId.incrementAndGet(),
            schedule,
            mode,
            latestReusesInstance,
            new CompletableFuture<>());
    entries.put(entry.id(), entry);
    var unused = entry.result().whenComplete((replay, failure) -> removeEntry(entry.id()));
    notifyAll();
    return entry.result();
  }

  synchronized CompletableFuture<Replay> addSpeculativeReplay(
      List<Step> schedule, ReplayMode mode) {
    CompletableFuture<Replay> result = addReplay(schedule, mode);
    speculativeResults.put(result, true);
    var unused = result.whenComplete((replay, failure) -> requireReplay(result));
    return result;
  }

  synchronized void requireReplay(CompletableFuture<Replay> result) {
    speculativeResults.remove(result);
    notifyAll();
  }

  private boolean isRequired(Entry entry) {
    return !speculativeResults.containsKey(entry.result());
  }

  /** Returns how many replays like the latest one can run at once. */
  synchronized int getParallelism() {
    return isSpread(latestReusesInstance) ? 1 + helperCount : 1;
  }

  /** Returns how many speculative replays can run on other slots. */
  synchronized int countIdleSlots() {
    return Math.min(idleCount, helperCount);
  }

  /**
   * Removes and returns the oldest replay that is not posted, or else the newest overdue one, which
   * a helper is least likely to have started.
   */
  synchronized Optional<Entry> pollLocalEntry() {
    Optional<Entry> next =
        streamWaitingEntries()
            .filter(this::isRequired)
            .findFirst()
            .or(
                () ->
                    entries.values().stream()
                        .filter(entry -> isRequired(entry) && isOverdue(entry))
                        .reduce((older, newer) -> newer));
    next.ifPresent(entry -> removeEntry(entry.id()));
    isLocalSlotIdle = next.isEmpty();
    return next;
  }

  synchronized Entry takeLocalEntry() throws InterruptedException {
    Optional<Entry> next = pollLocalEntry();
    while (next.isEmpty()) {
      wait(entries.isEmpty() ? 0 : OVERDUE_POLL_MILLIS);
      next = pollLocalEntry();
    }
    return next.get();
  }

  synchronized void recordLocalDuration(ReplayMode mode, Duration duration) {
    Deque<Duration> durations = getDurations(mode);
    durations.add(duration);
    if (durations.size() > DURATION_COUNT) {
      durations.remove();
    }
    isHelperCountStale = true;
    isLocalSlotIdle = true;
    if (isSpread(latestReusesInstance)) {
      notifyAll();
    }
  }

  /** Posts replays for the helpers. Returns nothing if no exchange is necessary. */
  synchronized Optional<Changes> pollChanges() {
    long speculativeCount =
        entries.values().stream()
            .filter(entry -> !isRequired(entry) && postNanosById.containsKey(entry.id()))
            .count();
    boolean spreadsAll = isSpread(/* reusesInstance= */ true) || hasLongBacklog();
    List<Entry> added =
        Stream.concat(
                streamWaitingEntries().filter(this::isRequired).skip(isLocalSlotIdle ? 1 : 0),
                streamWaitingEntries()
                    .filter(entry -> !isRequired(entry))
                    .limit(Math.max(0, idleCount - speculativeCount)))
            .filter(entry -> !localOnlyIds.contains(entry.id()))
            .filter(entry -> spreadsAll || !entry.reusesInstance() || !isRequired(entry))
            .limit(Math.max(0, POSTED_PER_HELPER * helperCount - postNanosById.size()))
            .toList();
    added.forEach(entry -> postNanosById.put(entry.id(), clock.getNanos()));
    if (postNanosById.isEmpty()
        && cancelledIds.isEmpty()
        && (isLocalSlotIdle || !clock.hasElapsed(exchangeNanos, MAX_COUNT_AGE))
        && !(isHelperCountStale && isSpread(latestReusesInstance))) {
      return Optional.empty();
    }
    Changes changes =
        new Changes(added, List.copyOf(cancelledIds), List.copyOf(postNanosById.keySet()));
    cancelledIds.clear();
    isHelperCountStale = false;
    exchangeNanos = clock.getNanos();
    return Optional.of(changes);
  }

  synchronized Changes takeChanges() throws InterruptedException {
    Optional<Changes> changes = pollChanges();
    while (changes.isEmpty()) {
      wait(MAX_COUNT_AGE.toMillis() / 4);
      changes = pollChanges();
    }
    return changes.get();
  }

  /** Records an exchange. The replays of {@code lostIds} will run locally. */
  synchronized void applyReply(List<Long> lostIds, int newHelperCount, int newIdleCount) {
    idleCount = Math.min(MAX_IDLE_COUNT, newIdleCount);
    helperCount = Math.min(Math.max(MAX_HELPER_COUNT, idleCount), newHelperCount);
    lostIds.forEach(postNanosById::remove);
    localOnlyIds.addAll(lostIds);
    notifyAll();
  }

  /** Removes and returns the replay {@code id} if it is still posted. */
  synchronized Optional<Entry> takePostedEntry(long id) {
    return Optional.ofNullable(postNanosById.remove(id)).map(unused -> entries.remove(id));
  }

  synchronized List<Entry> listEntries() {
    return List.copyOf(entries.values());
  }

  private synchronized void removeEntry(long id) {
    entries.remove(id);
    if (postNanosById.remove(id) != null) {
      cancelledIds.add(id);
    }
  }

  private Stream<Entry> streamWaitingEntries() {
    return entries.values().stream().filter(entry -> !postNanosById.containsKey(entry.id()));
  }

  private boolean isOverdue(Entry entry) {
    Long postNanos = postNanosById.get(entry.id());
    return postNanos != null
        && (idleCount == 0 || clock.hasElapsed(postNanos, MIN_REMOTE_DURATION))
        && getDurations(entry.mode()).stream()
            .allMatch(
                duration -> clock.hasElapsed(postNanos, duration.multipliedBy(OVERDUE_FACTOR)));
  }

  /** Many fast replays share one round trip, if slots are idle. */
  private boolean hasLongBacklog() {
    return idleCount > 0
        && getDurations(ReplayMode.ACCELERATED).size() > 1
        && getDurations(ReplayMode.ACCELERATED).stream()
            .min(Comparator.naturalOrder())
            .filter(
                fastest -> fastest.multipliedBy(entries.size()).compareTo(MIN_REMOTE_DURATION) >= 0)
            .isPresent();
  }

  /** One slow accelerated replay is no evidence, because it may have started an instance. */
  private boolean isSpread(boolean reusesInstance) {
    Deque<Duration> durations = getDurations(ReplayMode.ACCELERATED);
    Duration minDuration = idleCount > 0 ? MIN_IDLE_DURATION : MIN_REMOTE_DURATION;
    return !reusesInstance
        || durations.stream().filter(duration -> duration.compareTo(minDuration) >= 0).count()
            > Math.max(1, durations.size() / 2);
  }

  private Deque<Duration> getDurations(ReplayMode mode) {
    return localDurations.computeIfAbsent(mode, unused -> new ArrayDeque<>());
  }
}
