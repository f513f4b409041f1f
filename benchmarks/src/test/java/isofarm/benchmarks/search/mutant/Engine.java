package isofarm.benchmarks.search.mutant;

import isofarm.benchmarks.search.mutant.Transaction.Outcome;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Executes the statements of open transactions under one protocol with one fault. */
final class Engine {
  private static final Reply ABORTED = new Reply.Failure("ABORTED conflict");

  private final Store store;
  private final Fault fault;
  private final Protocol protocol;
  private final Trigger trigger;

  Engine(Store store, Fault fault, Trigger trigger) {
    this.store = store;
    this.fault = fault;
    this.trigger = trigger;
    protocol = fault.protocol;
  }

  /** Returns the reply to {@code request}, or null if it has to wait for a lock. */
  @Nullable Reply executeRequest(Transaction own, Request request) {
    if (own.snapshotTimestamp < 0) {
      own.snapshotTimestamp = store.getTimestamp();
      own.snapshotKeyCount = store.versions.size();
      if (missesLatestCommit(own, request.first())) {
        own.snapshotTimestamp--;
      }
    }
    if (request.verb() == Verb.COMMIT) {
      return isValid(own) ? commitTransaction(own) : endTransaction(own, Outcome.ABORTED);
    } else if (request.verb() == Verb.ROLLBACK) {
      return endTransaction(own, Outcome.ROLLED_BACK);
    }
    // Triggers see the current operation, but locks count only once they are granted.
    own.operations.add(request);
    own.blockers = protocol.isBlocking() ? findBlockers(own, request) : List.of();
    if (own.blockers.isEmpty()) {
      return request.verb().isRead() ? executeRead(own, request) : executeWrite(own, request);
    }
    own.operations.remove(own.operations.size() - 1);
    own.hasWaited = true;
    if (own.waitsFor(own)) {
      store.deadlockTimestamp = store.getTimestamp();
      return endTransaction(own, Outcome.ABORTED);
    }
    return null;
  }

  private boolean missesLatestCommit(Transaction own, String key) {
    if (store.committed.isEmpty()) {
      return false;
    }
    Transaction latest = store.committed.get(store.committed.size() - 1);
    return isTriggered(
        latest.session == own.session
            ? Fault.SNAPSHOT_MISSES_OWN_COMMIT
            : Fault.SNAPSHOT_MISSES_OTHER_COMMIT,
        own,
        key,
        latest);
  }

  private boolean isTriggered(Fault site, Transaction own, String key, Transaction other) {
    return site == fault && trigger.condition.test(new Trigger.Decision(store, own, key, other));
  }

  private List<Transaction> findBlockers(Transaction own, Request request) {
    boolean isExclusive = request.verb().isWrite() || request.verb() == Verb.GETFORUPDATE;
    List<Transaction> blockers = new ArrayList<>();
    for (Transaction other : isExclusive || protocol == Protocol.LOCKING ? store.open : blockers) {
      for (Request held : other == own ? List.<Request>of() : other.operations) {
        boolean isHeldExclusive = held.verb().isWrite() || held.verb() == Verb.GETFORUPDATE;
        String key = isHeldExclusive ? held.first() : request.first();
        if ((isHeldExclusive || (isExclusive && protocol == Protocol.LOCKING))
            && held.coversKey(key)
            && request.coversKey(key)
            && !isTriggered(
                isHeldExclusive ? Fault.IGNORES_EXCLUSIVE_LOCK : Fault.IGNORES_SHARED_LOCK,
                own,
                key,
                other)) {
          blockers.add(other);
          break;
        }
      }
    }
    return blockers;
  }

  private Reply executeRead(Transaction own, Request request) {
    if (request.verb() != Verb.SCAN) {
      return readValue(own, request.first()).<Reply>map(Reply.Value::new).orElse(Reply.NIL);
    }
    NavigableSet<String> keys =
        new TreeSet<>(store.versions.subMap(request.first(), request.second()).keySet());
    store.open.forEach(
        t -> t.writes.keySet().stream().filter(request::coversKey).forEach(keys::add));
    own.scannedRowCount += keys.size();
    List<String> rows = new ArrayList<>();
    keys.forEach(key -> readValue(own, key).ifPresent(value -> rows.addAll(List.of(key, value))));
    return new Reply.Rows(rows);
  }

  private Optional<String> readValue(Transaction own, String key) {
    if (own.writes.containsKey(key)) {
      return getWrite(own, key);
    }
    for (Transaction other :
        fault == Fault.READS_UNCOMMITTED ? store.open : List.<Transaction>of()) {
      if (other.writes.containsKey(key) && isTriggered(Fault.READS_UNCOMMITTED, own, key, other)) {
        return getWrite(other, key);
      }
    }
    List<Transaction> versions = store.getVersions(key);
    int index =
        findVersion(
            versions, protocol == Protocol.LOCKING ? store.getTimestamp() : own.snapshotTimestamp);
    if (index + 1 < versions.size()
        && isTriggered(Fault.READS_NEWER_VERSION, own, key, versions.get(index + 1))) {
      index++;
    } else if (index >= 0
        && isTriggered(Fault.READS_OLDER_VERSION, own, key, versions.get(index))) {
      index--;
    }
    return index < 0 ? Optional.empty() : getWrite(versions.get(index), key);
  }

  private static int findVersion(List<Transaction> versions, int timestamp) {
    int index = versions.size() - 1;
    while (index >= 0 && versions.get(index).commitTimestamp > timestamp) {
      index--;
    }
    return index;
  }

  private static Optional<String> getWrite(Transaction writer, String key) {
    return Objects.requireNonNull(writer.writes.get(key));
  }

  /** A blocking protocol appends to the latest version, and the others to their snapshot's. */
  private Reply executeWrite(Transaction own, Request request) {
    String key = request.first();
    String prefix = "";
    if (request.verb() == Verb.APPEND) {
      List<Transaction> versions = store.getVersions(key);
      int index =
          findVersion(
              versions, protocol.isBlocking() ? store.getTimestamp() : own.snapshotTimestamp);
      Transaction source =
          own.writes.containsKey(key) ? own : index < 0 ? null : versions.get(index);
      prefix = source == null ? "" : getWrite(source, key).orElse("");
    }
    own.writes.put(
        key,
        request.verb() == Verb.DELETE ? Optional.empty() : Optional.of(prefix + request.second()));
    return protocol == Protocol.FIRST_UPDATER
            && hasNewerVersion(own, key, Fault.UPDATE_MISSES_WRITE)
        ? endTransaction(own, Outcome.ABORTED)
        : Reply.OK;
  }

  private boolean hasNewerVersion(Transaction own, String key, Fault site) {
    List<Transaction> versions = store.getVersions(key);
    return versions
        .subList(findVersion(versions, own.snapshotTimestamp) + 1, versions.size())
        .stream()
        .anyMatch(other -> !isTriggered(site, own, key, other));
  }

  private boolean isValid(Transaction own) {
    if (protocol.isBlocking()) {
      return true;
    }
    for (String key : own.writes.keySet()) {
      if (hasNewerVersion(own, key, Fault.COMMIT_MISSES_WRITE)) {
        return false;
      }
    }
    if (protocol == Protocol.FIRST_COMMITTER) {
      return true;
    }
    boolean hasIncomingConflict = false;
    for (Transaction other : store.listConcurrent(own)) {
      hasIncomingConflict |= hasAntiDependency(other, own);
      if (hasAntiDependency(own, other)) {
        own.hasOutgoingConflict = true;
        if (protocol == Protocol.OPTIMISTIC ? !own.writes.isEmpty() : other.hasOutgoingConflict) {
          return false;
        }
      }
    }
    return !(own.hasOutgoingConflict && hasIncomingConflict);
  }

  private boolean hasAntiDependency(Transaction reader, Transaction writer) {
    Fault site =
        protocol == Protocol.OPTIMISTIC
            ? Fault.VALIDATION_MISSES_READ
            : Fault.CERTIFIER_MISSES_EDGE;
    for (String key : writer.writes.keySet()) {
      if (reader.hasRead(key) && !isTriggered(site, reader, key, writer)) {
        return true;
      }
    }
    return false;
  }

  private Reply commitTransaction(Transaction own) {
    for (String key : own.writes.keySet()) {
      List<Transaction> versions = store.versions.computeIfAbsent(key, unused -> new ArrayList<>());
      Transaction previous = versions.isEmpty() ? own : versions.get(versions.size() - 1);
      if (!isTriggered(Fault.COMMIT_DROPS_WRITE, own, key, previous)) {
        versions.add(own);
        if (getWrite(own, key).isPresent()) {
          store.presentKeys.add(key);
          store.peakRowCount = Math.max(store.peakRowCount, store.presentKeys.size());
        } else if (store.presentKeys.remove(key) && store.presentKeys.isEmpty()) {
          store.emptiedTimestamp = store.getTimestamp() + 1;
        }
      }
    }
    store.committed.add(own);
    own.commitTimestamp = store.getTimestamp();
    return endTransaction(own, Outcome.COMMITTED);
  }

  private Reply endTransaction(Transaction own, Outcome outcome) {
    own.outcome = outcome;
    own.blockers = List.of();
    store.open.remove(own);
    if (outcome != Outcome.COMMITTED) {
      own.writes.keySet().forEach(key -> store.abortTimestamps.put(key, store.getTimestamp()));
    }
    return outcome == Outcome.ABORTED ? ABORTED : Reply.OK;
  }
}
