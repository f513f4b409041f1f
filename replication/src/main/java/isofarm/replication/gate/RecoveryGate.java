package isofarm.replication.gate;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The gate's decisions for one start of one replica. See the package overview for the argument.
 *
 * <p>Every recorded report must answer a request that was sent after this start.
 */
public final class RecoveryGate {
  private final String selfId;
  private final long nonce;
  private final Map<String, RecordWitness> witnesses = new TreeMap<>();
  private final Map<String, ReplicaReport> reports = new TreeMap<>();
  private final Set<String> unreachableIds = new HashSet<>();
  private @Nullable Bounds bounds;
  private Promises promises;
  private Set<String> promisedMemberIds = Set.of();
  private boolean forced;
  private boolean open;

  /** Upper bounds on the term and on the committed log that this replica can have forgotten. */
  private record Bounds(long term, LogPosition lastEntry) {
    /**
     * Each complete set of reports gives valid bounds, so their minimum is valid. It keeps
     * elections possible while terms rise, and after the newest reported log has disappeared.
     */
    Bounds takeMinimum(Bounds other) {
      return new Bounds(
          Math.min(term, other.term), Collections.min(List.of(lastEntry, other.lastEntry)));
    }
  }

  /** Creates the gate of the start with {@code nonce}, which found {@code promises} in memory. */
  public RecoveryGate(String selfId, long nonce, Promises promises) {
    this.selfId = selfId;
    this.nonce = nonce;
    this.promises = promises;
  }

  public synchronized ReportRequest createRequest() {
    return new ReportRequest(selfId, usesInheritedRecord() ? promises.recordId() : nonce);
  }

  /** Precedes each request whose reply is recorded. One per peer may be outstanding. */
  public synchronized void startPoll(String peerId) {
    witnesses.put(peerId, getWitness(peerId).startPoll());
  }

  /** Records a peer's request before the reply, and returns the record id to confirm in it. */
  public synchronized long recordRequest(ReportRequest request) {
    RecordWitness witness = getWitness(request.senderId()).recordRequest(request.recordId());
    witnesses.put(request.senderId(), witness);
    return witness.getConfirmedId();
  }

  /**
   * Returns the record id for reports. An inherited record may be outdated until the gate opens.
   */
  public synchronized long getOfferedRecordId() {
    return usesInheritedRecord() ? Promises.NO_RECORD : nonce;
  }

  /** Returns whether to poll {@code peerId}: an open replica witnesses only members' records. */
  public synchronized boolean needsReport(String peerId) {
    return !open || getMemberIds().contains(peerId);
  }

  /** Records the latest report of a peer or of this replica. */
  public synchronized void recordReport(ReplicaReport report) {
    reports.put(report.id(), report);
    unreachableIds.remove(report.id());
    witnesses.put(report.id(), getWitness(report.id()).recordReply(report.offeredRecordId()));
    updateBounds();
  }

  /**
   * Compares the promises of earlier starts with this replica's first report, and returns those
   * that remain valid.
   */
  public synchronized Promises validatePromises(ReplicaReport firstReport) {
    if (promises.areCoveredBy(firstReport)) {
      promisedMemberIds = firstReport.memberIds();
    } else {
      promises = Promises.UNKNOWN;
    }
    return promises;
  }

  /** Records that a request for the report of {@code id} failed. */
  public synchronized void recordUnreachable(String id) {
    reports.remove(id);
    unreachableIds.add(id);
    updateBounds();
  }

  /** Accepts the reports of the reachable majority, whatever they have lost, for a cold start. */
  public synchronized void forceColdStart() {
    forced = true;
    updateBounds();
  }

  /** Opens the gate. The caller has applied this start's nonce. */
  public synchronized void openGate() {
    open = true;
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
    if (open || hasOpenMajority() || hasColdStartReports() || arePromisesConfirmed()) {
      return Optional.empty();
    }
    if (!reports.containsKey(selfId)) {
      return Optional.of("loading its log");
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
    if (arePromisesConfirmed()) {
      lowerBounds(new Bounds(promises.term(), promises.lastEntry()));
    }
    if (!hasColdStartReports()) {
      return;
    }
    List<ReplicaReport> members = listMemberReports();
    Bounds reported =
        new Bounds(
            members.stream().mapToLong(ReplicaReport::term).max().orElseThrow(),
            Collections.max(members.stream().map(ReplicaReport::lastEntry).toList()));
    lowerBounds(reported);
  }

  private void lowerBounds(Bounds valid) {
    bounds = bounds == null ? valid : bounds.takeMinimum(valid);
  }

  /** The quorums intersect only within one membership, so the disk and the peers must agree. */
  private boolean arePromisesConfirmed() {
    List<String> confirmingIds =
        selectMembers(
            report ->
                report.state() == GateState.OPEN
                    && report.memberIds().equals(promisedMemberIds)
                    && report.confirmedRecordId() == promises.recordId());
    return promisedMemberIds.contains(selfId)
        && promisedMemberIds.equals(getMemberIds())
        && isMajority(confirmingIds.size() + 1);
  }

  private boolean usesInheritedRecord() {
    return !open && promises.recordId() != Promises.NO_RECORD;
  }

  private RecordWitness getWitness(String peerId) {
    return witnesses.getOrDefault(peerId, RecordWitness.NONE);
  }

  private boolean hasColdStartReports() {
    if (!reports.containsKey(selfId) || !getMemberIds().contains(selfId)) {
      return false;
    }
    List<String> silentIds = listSilentMembers();
    if (forced) {
      return unreachableIds.containsAll(silentIds)
          && isMajority(getMemberIds().size() - silentIds.size());
    }
    return silentIds.isEmpty() && !isMajority(listMembersWithDataLoss().size());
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
    return getMemberIds().stream().filter(id -> !reports.containsKey(id)).sorted().toList();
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
