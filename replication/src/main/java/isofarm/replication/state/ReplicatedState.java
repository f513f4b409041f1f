package isofarm.replication.state;

import isofarm.replication.Application;
import isofarm.replication.BlobHash;
import isofarm.replication.state.LogCommand.RecordForcedStart;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The application together with the start nonces, the forced cold starts and the collection epoch.
 *
 * <p>The monitor serializes all calls to the application. Nonces and the epoch are readable without
 * it, so a slow snapshot does not block peer requests.
 */
public final class ReplicatedState {
  /** The nonce of a replica that has never registered. */
  public static final long NO_NONCE = 0;

  private static final Outcome NO_RESULT = new Outcome.Applied(new byte[0]);

  private final Application application;
  private final Map<String, Long> noncesById = new ConcurrentHashMap<>();
  private final Map<String, Long> unconfirmedNoncesById = new ConcurrentHashMap<>();
  private final AtomicLong epoch = new AtomicLong();
  private final Set<RecordForcedStart> forcedStarts = new CopyOnWriteArraySet<>();

  /** The referenced blobs and the collection epoch at one log position. */
  public record BlobReferences(Set<BlobHash> hashes, long epoch) {}

  public ReplicatedState(Application application) {
    this.application = application;
  }

  public synchronized Outcome applyCommand(LogCommand command) {
    if (command instanceof LogCommand.Invoke invoke) {
      return areValid(invoke.receipts()) ? invokeApplication(invoke) : new Outcome.StaleReceipts();
    }
    if (command instanceof LogCommand.RegisterNonce register) {
      if (getNonce(register.replicaId()) == register.expectedNonce()) {
        noncesById.put(register.replicaId(), register.nonce());
      } else if (register.expectedNonce() == register.nonce()) {
        unconfirmedNoncesById.put(register.replicaId(), register.nonce());
      }
      return new Outcome.CurrentNonce(getNonce(register.replicaId()));
    }
    if (command instanceof RecordForcedStart start) {
      forcedStarts.add(start);
    }
    if (command instanceof LogCommand.AdvanceEpoch) {
      epoch.incrementAndGet();
    }
    return NO_RESULT;
  }

  public long getNonce(String replicaId) {
    return noncesById.getOrDefault(replicaId, NO_NONCE);
  }

  /** Returns whether a command that replaces {@code nonce} with itself has found another nonce. */
  public boolean hasFailedConfirmation(String replicaId, long nonce) {
    return unconfirmedNoncesById.getOrDefault(replicaId, NO_NONCE) == nonce;
  }

  public List<RecordForcedStart> listForcedStarts() {
    return List.copyOf(forcedStarts);
  }

  public long getEpoch() {
    return epoch.get();
  }

  public synchronized BlobReferences listBlobReferences() {
    return new BlobReferences(application.listReferencedBlobs(), epoch.get());
  }

  public synchronized void writeState(DataOutputStream output) throws IOException {
    output.writeLong(epoch.get());
    LogCodec.writeNonces(noncesById, output);
    LogCodec.writeBatch(listForcedStarts(), output);
    application.writeSnapshot(output);
  }

  /** Reads a state that was written in the snapshot format {@code version}. */
  public synchronized void readState(DataInputStream input, int version) throws IOException {
    long storedEpoch = input.readLong();
    Map<String, Long> storedNonces = LogCodec.readNonces(input);
    List<RecordForcedStart> storedStarts =
        version < 2 ? List.of() : LogCodec.readForcedStarts(input);
    application.readSnapshot(input);
    forcedStarts.addAll(storedStarts);
    forcedStarts.retainAll(storedStarts);
    epoch.set(storedEpoch);
    noncesById.putAll(storedNonces);
    noncesById.keySet().retainAll(storedNonces.keySet());
  }

  private boolean areValid(@Nullable Receipts receipts) {
    if (receipts == null) {
      return true;
    }
    long currentCount =
        receipts.noncesById().entrySet().stream()
            .filter(receipt -> getNonce(receipt.getKey()) == receipt.getValue())
            .count();
    return currentCount >= receipts.requiredCount()
        && !Receipts.isExpired(receipts.epoch(), epoch.get());
  }

  private Outcome invokeApplication(LogCommand.Invoke invoke) {
    try {
      return new Outcome.Applied(application.applyCommand(invoke.payload()));
    } catch (RuntimeException e) {
      return new Outcome.Failed(e);
    }
  }
}
