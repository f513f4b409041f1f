package isofarm.replication.gate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable state of {@link RejoinModel}.
 *
 * @param snapshot a copy of a disk of replica 0, or the disk of its other machine
 * @param promised what replica 0 has in fact promised its peers, in any start
 */
record RejoinState(
    List<Node> nodes, Machine snapshot, List<Commit> commits, Promises promised, int faultCount) {

  /** The highest term of a vote or an acknowledgement, and the newest acknowledged entry. */
  record Promises(long term, LogPosition lastEntry) {
    Promises raiseBounds(long newTerm, LogPosition newEntry) {
      return new Promises(Math.max(term, newTerm), Collections.max(List.of(lastEntry, newEntry)));
    }

    boolean areCoveredBy(long otherTerm, LogPosition otherEntry) {
      return otherTerm >= term && otherEntry.compareTo(lastEntry) >= 0;
    }
  }

  /** A log entry: a start's nonce, or a command if {@code nonce} is 0. */
  record Entry(long term, long nonce) {}

  /** An entry and the term of the leader that committed it. */
  record Commit(Entry entry, long term) {}

  /** Everything that outlives a process. */
  record Machine(long term, List<Entry> log, @Nullable StopRecord stopRecord) {
    static final Machine EMPTY = new Machine(0, List.of(), null);

    LogPosition getLastEntry() {
      return log.isEmpty()
          ? LogPosition.EMPTY
          : new LogPosition(log.get(log.size() - 1).term(), log.size());
    }

    Machine replaceRecord(@Nullable StopRecord newRecord) {
      return new Machine(term, log, newRecord);
    }

    Machine appendEntry(long nonce) {
      List<Entry> extended = new ArrayList<>(log);
      extended.add(new Entry(term, nonce));
      return new Machine(term, List.copyOf(extended), stopRecord);
    }
  }

  /** The answers of a {@link RecoveryGate} for every term and log position within the bounds. */
  record Permissions(
      GateState state,
      boolean allowsRegistration,
      long voteTerms,
      long acknowledgementTerms,
      long candidatePositions) {
    /** Terms and indexes are below this limit, so that each set is a bit mask. */
    private static final int LIMIT = 8;

    static final Permissions CLOSED = new Permissions(GateState.CLOSED, false, 0, 0, 0);
    static final Permissions OPEN = new Permissions(GateState.OPEN, false, -1, -1, -1);

    /** A gate's bounds only fall, so the permissions of successive polls accumulate. */
    Permissions addPermissions(RecoveryGate gate) {
      if (gate.getState() == GateState.CLOSED) {
        return new Permissions(
            state,
            allowsRegistration || gate.allowsRegistration(),
            voteTerms,
            acknowledgementTerms,
            candidatePositions);
      }
      return new Permissions(
          gate.getState(),
          gate.allowsRegistration(),
          voteTerms | createMask(term -> gate.allowsVote(term, new LogPosition(LIMIT, 0))),
          acknowledgementTerms | createMask(gate::countsAcknowledgement),
          candidatePositions
              | createMask(bit -> gate.allowsPreVote(new LogPosition(bit / LIMIT, bit % LIMIT))));
    }

    boolean allowsVote(long term, LogPosition position) {
      return hasBit(voteTerms, term)
          && hasBit(candidatePositions, position.term() * LIMIT + position.index());
    }

    boolean countsAcknowledgement(long term) {
      return hasBit(acknowledgementTerms, term);
    }

    private static long createMask(IntPredicate predicate) {
      return IntStream.range(0, Long.SIZE).filter(predicate).mapToLong(bit -> 1L << bit).sum();
    }

    private static boolean hasBit(long mask, long bit) {
      return (mask >>> bit & 1) == 1;
    }
  }

  /** A running start. {@code counter} counts the starts of replica 0. */
  record Node(
      Machine machine, long nonce, Permissions permissions, boolean leader, StartCounter counter) {
    boolean isOpen() {
      return permissions.state() == GateState.OPEN;
    }

    Node replaceMachine(Machine newMachine, boolean isLeader) {
      return new Node(newMachine, nonce, permissions, isLeader, counter);
    }

    Node replacePermissions(Permissions newPermissions) {
      return new Node(machine, nonce, newPermissions, leader, counter);
    }

    Node replaceCounter(StartCounter newCounter) {
      return new Node(machine, nonce, permissions, leader, newCounter);
    }
  }

  List<Entry> listCommitted(long maxCommitTerm) {
    return commits.stream()
        .takeWhile(commit -> commit.term() <= maxCommitTerm)
        .map(Commit::entry)
        .toList();
  }

  RejoinState commitLog(Machine leader) {
    List<Commit> extended = new ArrayList<>(commits);
    leader.log().stream()
        .skip(commits.size())
        .forEach(entry -> extended.add(new Commit(entry, leader.term())));
    return new RejoinState(nodes, snapshot, List.copyOf(extended), promised, faultCount);
  }

  Node getNode(int index) {
    return nodes.get(index);
  }

  RejoinState replaceNode(int index, Node node) {
    List<Node> updated = new ArrayList<>(nodes);
    updated.set(index, node);
    return new RejoinState(List.copyOf(updated), snapshot, commits, promised, faultCount);
  }
}
