package isofarm.replication.gate;

import isofarm.replication.ReplicaStatus;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The gate's decisions for one start of one replica. See the package overview for the argument.
 *
 * <p>Every recorded report must answer a request that was sent after this start.
 */
public final class RecoveryGate {
  private final String selfId;
  private final long nonce;
  private final Map<String, StartCounter> startCounters = new TreeMap<>();
  private final Map<String, ReplicaReport> reports = new TreeMap<>();
  private final Set<String> unreachableIds = new HashSet<>();

  /** The replicas that have replied since the latest forced cold start, which never skips them. */
  private final Set<String> runningIds = new HashSet<>();

  private final Set<String> bypassedIds = new HashSet<>();
  private Set<String> unknownPeerIds = Set.of();
  private int configuredPeerCount = 1;
  private @Nullable Bounds bounds;
  private @Nullable StopRecord stopRecord;
  private @Nullable Bounds forcedBounds;
  private boolean forced;
  private boolean open;
  private boolean stopping;
  private boolean stopped;
  private boolean recorded;

  /** Upper bounds on the term and on the committed log that this replica can have forgotten. */
  public record Bounds(long term, LogPosition lastEntry) {
    /**
     * Each complete set of reports gives valid bounds, so their minimum is valid. It keeps
     * elections possible while terms rise, and after the newest reported log has disappeared.
     */
    Bounds takeMinimum(Bounds other) {
      return new Bounds(
          Math.min(term, other.term), Collections.min(List.of(lastEntry, other.lastEntry)));
    }
  }

  /** Creates the gate of the start with {@code nonce}, which found {@code stopRecord} on disk. */
  public RecoveryGate(String selfId, long nonce, @Nullable StopRecord stopRecord) {
    this.selfId = selfId;
    this.nonce = nonce;
    this.stopRecord = stopRecord;
  }

  public ReportRequest createRequest() {
    return new ReportRequest(selfId, nonce);
  }

  /** Records a peer's request, and returns the counter for the reply. */
  public synchronized StartCounter recordRequest(ReportRequest request) {
    StartCounter counter =
        startCounters
            .getOrDefault(request.senderId(), new StartCounter(nonce, 0, 0))
            .recordRequest(request.nonce());
    startCounters.put(request.senderId(), counter);
    return counter;
  }

  /**
   * Names the configured peers that this replica's disk does not know as present or former members.
   * The disk may predate their addition, so a cold start also needs their reports, and a rejoin
   * those of a majority of the {@code peerCount} configured peers.
   */
  public synchronized void recordUnknownPeers(Set<String> ids, int peerCount) {
    unknownPeerIds = Set.copyOf(ids);
    configuredPeerCount = peerCount;
  }

  /**
   * Returns whether a forced cold start has skipped {@code id}. Until a poll reaches that member,
   * it would confirm an outdated stop record of this replica.
   */
  public synchronized boolean isBypassed(String id) {
    return bypassedIds.contains(id);
  }

  /** Returns the first reported bounds, if a forced cold start has skipped a member. */
  public synchronized Optional<Bounds> findForcedBounds() {
    return Optional.ofNullable(forcedBounds);
  }

  /** Returns whether to poll the peers. */
  public synchronized boolean needsReports() {
    return !open || stopping;
  }

  /** Records the latest report of a peer or of this replica. */
  public synchronized void recordReport(ReplicaReport report) {
    reports.put(report.id(), report);
    unreachableIds.remove(report.id());
    bypassedIds.remove(report.id());
    runningIds.add(report.id());
    if (report.id().equals(selfId) && stopRecord != null && !stopRecord.isCoveredBy(report)) {
      stopRecord = null;
    }
    updateBounds();
  }

  /** Records that a request for the report of {@code id} failed. */
  public synchronized void recordUnreachable(String id) {
    reports.remove(id);
    unreachableIds.add(id);
    updateBounds();
  }

  /** Records that {@code id} is running, but has no report because its log is not loaded. */
  public synchronized void recordLoading(String id) {
    runningIds.add(id);
    recordUnreachable(id);
  }

  /** Accepts the reports of the reachable majority, whatever they have lost, for a cold start. */
  public synchronized void forceColdStart() {
    forced = true;
    runningIds.clear();
    // A member may have started since its latest poll.
    unreachableIds.clear();
    updateBounds();
  }

  /** Opens the gate. The caller has applied this start's nonce. */
  public synchronized void openGate() {
    open = true;
  }

  /** Begins a clean stop: the peers are polled again, to find witnesses that are running now. */
  public synchronized void prepareStop() {
    stopping = true;
    reports.clear();
    unreachableIds.clear();
  }

  /** Returns whether a stop lacks witnesses, and a member's reply is still outstanding. */
  public synchronized boolean awaitsWitnesses(Set<String> memberIds) {
    return selectWitnesses(memberIds).isEmpty()
        && memberIds.stream()
            .anyMatch(
                id ->
                    !id.equals(selfId) && !reports.containsKey(id) && !unreachableIds.contains(id));
  }

  /** Ends this start's part in all quorums. */
  public synchronized void stopGate() {
    stopped = true;
  }

  /**
   * Must be called after a vote or an entry has changed the Raft state, and before a peer can learn
   * of it. A report that is created after {@link #stopGate} then covers all that peers know.
   */
  public synchronized void checkNotStopped() throws IOException {
    if (stopped) {
      throw new IOException("replica " + selfId + " is stopping");
    }
  }

  /**
   * Returns the record for the next start, at most once: a second one could name other witnesses.
   *
   * @param finalReport this replica's report after {@link #stopGate}
   */
  public synchronized Optional<StopRecord> createStopRecord(ReplicaReport finalReport) {
    if (!open || recorded) {
      return Optional.empty();
    }
    recorded = true;
    return selectWitnesses(finalReport.memberIds())
        .map(
            witnesses ->
                new StopRecord(
                    finalReport.term(),
                    finalReport.lastEntry(),
                    finalReport.memberIds(),
                    witnesses));
  }

  public synchronized GateState getState() {
    if (open) {
      return GateState.OPEN;
    }
    return bounds == null ? GateState.CLOSED : GateState.RESTRICTED;
  }

  /** Returns whether this replica may request or grant a vote for such a candidate. */
  public synchronized boolean allowsVote(long term, LogPosition candidateLastEntry) {
    return open || (bounds != null && term > bounds.term && allowsPreVote(candidateLastEntry));
  }

  /**
   * As {@link #allowsVote}, but without the term: a candidate raises it only after its pre-vote.
   */
  public synchronized boolean allowsPreVote(LogPosition candidateLastEntry) {
    return open || (bounds != null && candidateLastEntry.compareTo(bounds.lastEntry) >= 0);
  }

  /** Returns whether the leader of {@code term} may count this replica toward a commit. */
  public synchronized boolean countsAcknowledgement(long term) {
    return open || (bounds != null && term >= bounds.term);
  }

  /** Returns whether this replica should submit its nonce. */
  public synchronized boolean allowsRegistration() {
    return bounds != null || hasOpenMajority();
  }

  /**
   * Returns whether this replica should campaign without waiting for an election timeout: every
   * member is restricted, and this one has the lowest id among those with the newest log.
   */
  public synchronized boolean isPreferredCandidate() {
    return findNewestReport().filter(newest -> newest.id().equals(selfId)).isPresent()
        && selectMembers(report -> report.state() == GateState.RESTRICTED).size()
            == getMemberIds().size();
  }

  /** Returns what the latest reports lack for a recovery, as a sentence for operators. */
  public synchronized Optional<String> describeObstacle() {
    if (open || hasOpenMajority() || hasColdStartReports() || findConfirmedRecord().isPresent()) {
      return Optional.empty();
    }
    if (!reports.containsKey(selfId)) {
      return Optional.of("loading its log");
    }
    if (findNewestOutsider().isPresent() && (forced || !listMembersWithDataLoss().isEmpty())) {
      return Optional.of(
          "%s %s %s; give init those ids, or stop %1$s to discard that log"
              .formatted(
                  findNewestOutsider().orElseThrow(),
                  ReplicaStatus.LOG_OF_OUTSIDER,
                  new TreeSet<>(getMemberIds())));
    }
    if (!listSilentMembers().isEmpty()) {
      return Optional.of(
          "waiting for a majority of open peers, or for a cold start with all members; no reply from "
              + String.join(", ", listSilentMembers()));
    }
    if (!getMemberIds().contains(selfId)) {
      return Optional.of("waiting to be added to the members " + getMemberIds());
    }
    return Optional.of(
        "a majority has an empty or corrupt log ("
            + String.join(", ", listMembersWithDataLoss())
            + "), so acknowledged commands may be lost; restore a disk or force a cold start");
  }

  private void updateBounds() {
    if (open || hasOpenMajority()) {
      return;
    }
    findConfirmedRecord()
        .ifPresent(record -> lowerBounds(new Bounds(record.term(), record.lastEntry())));
    if (!hasColdStartReports()) {
      return;
    }
    bypassedIds.addAll(listSilentMembers());
    List<ReplicaReport> members = listMemberReports();
    Bounds reported =
        new Bounds(
            members.stream().mapToLong(ReplicaReport::term).max().orElseThrow(),
            Collections.max(members.stream().map(ReplicaReport::lastEntry).toList()));
    if (forcedBounds == null && !listSilentMembers().isEmpty()) {
      forcedBounds = reported;
    }
    lowerBounds(reported);
  }

  private void lowerBounds(Bounds valid) {
    bounds = bounds == null ? valid : bounds.takeMinimum(valid);
  }

  /** The quorums intersect only within one membership, so the disk and the peers must agree. */
  private Optional<StopRecord> findConfirmedRecord() {
    return Optional.ofNullable(stopRecord)
        .filter(record -> reports.containsKey(selfId))
        .filter(record -> 2 * listAwaitedUnknownPeers().size() < configuredPeerCount)
        .filter(record -> record.memberIds().equals(getMemberIds()))
        .filter(record -> record.isConfirmedBy(reports, nonce));
  }

  /** Returns the fewest open peers that form a majority of {@code memberIds} with this replica. */
  private Optional<Map<String, StartCounter>> selectWitnesses(Set<String> memberIds) {
    int requiredCount = memberIds.size() / 2;
    Map<String, StartCounter> witnesses =
        reports.values().stream()
            .filter(report -> !report.id().equals(selfId) && memberIds.contains(report.id()))
            .filter(report -> report.state() == GateState.OPEN)
            .limit(requiredCount)
            .collect(Collectors.toMap(ReplicaReport::id, ReplicaReport::startCounter));
    return memberIds.contains(selfId) && witnesses.size() == requiredCount
        ? Optional.of(witnesses)
        : Optional.empty();
  }

  private boolean hasColdStartReports() {
    if (!reports.containsKey(selfId) || !getMemberIds().contains(selfId)) {
      return false;
    }
    List<String> silentIds = listSilentMembers();
    if (forced) {
      return findNewestOutsider().isEmpty()
          && unreachableIds.containsAll(silentIds)
          && Collections.disjoint(runningIds, silentIds)
          && isMajority(listMemberReports().size());
    }
    return silentIds.isEmpty() && !isMajority(listMembersWithDataLoss().size());
  }

  /**
   * Returns the id of a replica that is no member, but has entries that no reporting member has.
   */
  private Optional<String> findNewestOutsider() {
    return findNewestReport()
        .filter(
            newest ->
                listMemberReports().stream()
                    .allMatch(member -> member.lastEntry().compareTo(newest.lastEntry()) < 0))
        .map(ReplicaReport::id);
  }

  private boolean hasOpenMajority() {
    return isMajority(selectMembers(report -> report.state() == GateState.OPEN).size());
  }

  /**
   * An empty log is evidence of loss only once the group has accepted a command. A leader accepts
   * none before its first entry, at index 0, is on a majority.
   */
  private List<String> listMembersWithDataLoss() {
    boolean groupHadData =
        reports.values().stream().anyMatch(r -> r.damaged() || r.lastEntry().index() > 0);
    return selectMembers(
        r -> r.damaged() || (groupHadData && r.lastEntry().equals(LogPosition.EMPTY)));
  }

  private List<String> listSilentMembers() {
    return Stream.concat(getMemberIds().stream(), listAwaitedUnknownPeers().stream())
        .filter(id -> !reports.containsKey(id))
        .distinct()
        .sorted()
        .toList();
  }

  private List<String> listAwaitedUnknownPeers() {
    return unknownPeerIds.stream().filter(id -> !reports.containsKey(id)).toList();
  }

  private List<String> selectMembers(Predicate<ReplicaReport> predicate) {
    return listMemberReports().stream().filter(predicate).map(ReplicaReport::id).toList();
  }

  private List<ReplicaReport> listMemberReports() {
    Set<String> memberIds = getMemberIds();
    return reports.values().stream().filter(report -> memberIds.contains(report.id())).toList();
  }

  private boolean isMajority(int count) {
    return count > getMemberIds().size() / 2;
  }

  /** This replica's own membership may be rolled back, so the newest log decides. */
  private Set<String> getMemberIds() {
    return findNewestReport().map(ReplicaReport::memberIds).orElse(Set.of());
  }

  private Optional<ReplicaReport> findNewestReport() {
    return reports.values().stream()
        .max(
            Comparator.comparing(ReplicaReport::lastEntry)
                .thenComparing(ReplicaReport::id, Comparator.reverseOrder()));
  }
}
