package isofarm.replication.server;

import isofarm.replication.concurrent.PeriodicTask;
import isofarm.replication.storage.SnapshotFile;
import isofarm.replication.storage.StateQuarantine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an {@link Incarnation}, drives its recovery, and replaces it when it fails. Ratis does not
 * recover from a failed write, so this is how a replica resumes once its disk has space again.
 */
final class Supervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration RECOVERY_STEP_INTERVAL = Duration.ofMillis(20);
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(2);

  private final ReplicaResources resources;
  private final byte[] initialState;
  private final PeriodicTask task;
  private volatile @Nullable Incarnation current;
  private volatile @Nullable String lastFailure;
  private final AtomicBoolean forceRequested = new AtomicBoolean();
  private @Nullable String pendingQuarantineName;
  private boolean stateUsed;

  Supervisor(ReplicaResources resources) throws IOException {
    this.resources = resources;
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    resources.state().writeState(new DataOutputStream(buffer));
    this.initialState = buffer.toByteArray();
    this.task = PeriodicTask.startTask("replica-supervisor", this::superviseIncarnation);
  }

  Optional<Incarnation> getIncarnation() {
    return Optional.ofNullable(current);
  }

  /** Returns why no incarnation is running. */
  String describeWait() {
    String failure = lastFailure;
    return failure == null ? "loading its log" : "restarting after a failure: " + failure;
  }

  /** Forces the recovery that is in progress. It has no effect on an open replica or later ones. */
  void forceColdStart() {
    forceRequested.set(true);
  }

  private Duration superviseIncarnation() throws IOException {
    Incarnation incarnation = current;
    if (incarnation == null) {
      return startIncarnation();
    }
    Optional<String> failure = incarnation.getNode().findFailure();
    if (failure.isPresent()) {
      forceRequested.set(false);
      if (incarnation.getNode().hasDiverged()) {
        pendingQuarantineName = "diverged-" + System.currentTimeMillis();
      }
      recordFailure(failure.get());
      stopIncarnation();
      return RESTART_DELAY;
    }
    if (incarnation.isOpen()) {
      forceRequested.set(false);
      lastFailure = null;
      return HEALTH_CHECK_INTERVAL;
    }
    incarnation.advanceRecovery(forceRequested.getAndSet(false));
    return RECOVERY_STEP_INTERVAL;
  }

  private Duration startIncarnation() {
    try {
      if (pendingQuarantineName != null) {
        StateQuarantine.quarantineState(resources.directory(), pendingQuarantineName);
        pendingQuarantineName = null;
      }
      if (stateUsed) {
        resources
            .state()
            .readState(
                new DataInputStream(new ByteArrayInputStream(initialState)),
                SnapshotFile.FORMAT_VERSION);
      }
      stateUsed = true;
      current = new Incarnation(resources);
      return Duration.ZERO;
    } catch (IOException | RuntimeException e) {
      recordFailure(e.toString());
      return RESTART_DELAY;
    }
  }

  private void recordFailure(String failure) {
    if (!failure.equals(lastFailure)) {
      LOG.error("replica {} failed and will restart: {}", resources.config().id(), failure);
    }
    lastFailure = failure;
  }

  private void stopIncarnation() throws IOException {
    Incarnation incarnation = current;
    current = null;
    if (incarnation != null) {
      incarnation.close();
    }
  }

  /** Ends the supervision, and lets an open incarnation write its stop record. */
  void prepareStop() {
    task.close();
    Incarnation incarnation = current;
    try {
      if (incarnation != null && incarnation.isOpen()) {
        incarnation.writeStopRecord();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot write the stop record, so the next start needs a majority of open peers", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() throws IOException {
    prepareStop();
    stopIncarnation();
  }
}
