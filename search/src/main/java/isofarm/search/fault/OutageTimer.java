package isofarm.search.fault;

import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.history.run.TargetTimeouts;
import isofarm.history.step.Action;
import isofarm.search.swarm.SeededRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds the waits of outages. Unless an earlier run has measured the target's timeouts, the first
 * failover does.
 */
final class OutageTimer {
  /** Stands in on a target that has no failover, and until one is measured. */
  private static final TargetTimeouts DEFAULT_TIMEOUTS = new TargetTimeouts(400, 1_200);

  /** Shorter times are within the jitter of a loaded machine. */
  private static final int RESOLUTION_MILLIS = 25;

  /**
   * How long a measurement waits for blocked statements after the failover. Each replay of its
   * findings waits as long.
   */
  private static final int REPLY_MEASUREMENT_MILLIS = 2_500;

  /** Election timeouts are usually drawn from T to 2T, and a split vote adds another. */
  private static final int FAILOVER_TIMEOUT_FACTOR = 3;

  private static final int LONG_WAIT_PERCENT = 15;

  private final Load load;
  private final Script script;
  private final FaultState state;
  private final int statementTimeoutMillis;
  private @Nullable TargetTimeouts timeouts;
  private long faultStartMillis;

  /** The time up to which steps record how long the outage has lasted. */
  private long recordedMillis;

  OutageTimer(
      Load load, FaultState state, Duration statementTimeout, @Nullable TargetTimeouts timeouts) {
    this.load = load;
    this.state = state;
    this.timeouts = timeouts;
    script = load.script;
    statementTimeoutMillis = (int) Math.min(Integer.MAX_VALUE, statementTimeout.toMillis());
  }

  @Nullable TargetTimeouts getMeasuredTimeouts() {
    return timeouts;
  }

  private TargetTimeouts getTimeouts() {
    return Objects.requireNonNullElse(timeouts, DEFAULT_TIMEOUTS);
  }

  int getFailoverTimeoutMillis() {
    return FAILOVER_TIMEOUT_FACTOR * getTimeouts().failoverMillis();
  }

  void recordFaultStart() {
    faultStartMillis = state.getClockMillis();
    recordedMillis = faultStartMillis;
  }

  private int getFaultMillis() {
    return (int) (state.getClockMillis() - faultStartMillis);
  }

  /**
   * Records the time that statements have taken during a fault as a sleep, so that the fault lasts
   * as long in a schedule without them.
   */
  void addElapsedTime() {
    script.addInstruction(
        () -> {
          int millis =
              (int) (state.getClockMillis() - recordedMillis)
                  / RESOLUTION_MILLIS
                  * RESOLUTION_MILLIS;
          if (millis > 0 && !load.activeFaults.isEmpty()) {
            addElapsedTime(millis);
          }
        });
  }

  private void addElapsedTime(int millis) {
    if (state.isSandboxed()) {
      // A replay sleeps here, so its recording must too.
      script.emitRelease(new Release(0, new Action.Sleep(millis)));
      script.addInstruction(() -> recordedMillis = state.getClockMillis());
    } else {
      recordedMillis += millis;
      script.emitRelease(Release.forElapsedTime(millis));
    }
  }

  private void addWait(Action wait) {
    addElapsedTime();
    script.addAction(wait);
    script.addInstruction(() -> recordedMillis = state.getClockMillis());
  }

  /** Sleeps until the latest fault has lasted {@code millis}. */
  private void addSleepUntil(int millis) {
    script.addInstruction(
        () -> {
          int remainingMillis = millis - getFaultMillis();
          if (remainingMillis > 0) {
            addWait(
                new Action.Sleep((remainingMillis / RESOLUTION_MILLIS + 1) * RESOLUTION_MILLIS));
          }
        });
  }

  /**
   * Waits until a failover has had its time, and then until it has happened, which also holds in a
   * replay on a slower machine. {@code addLeaderWait} returns whether it has added a step that
   * awaits a new leader.
   */
  void addFailoverWait(BooleanSupplier addLeaderWait) {
    int millis = getTimeouts().failoverMillis();
    addSleepUntil(millis);
    script.addInstruction(
        () -> {
          if (load.hasWorkingMajority()) {
            addElapsedTime();
            script.addInstruction(
                () -> {
                  if (!addLeaderWait.getAsBoolean()) {
                    script.addAction(
                        new Action.AwaitRecovery(
                            load.drawHealthyNode(), getFailoverTimeoutMillis()));
                  }
                });
            script.addInstruction(() -> recordedMillis = state.getClockMillis());
          } else {
            addSleepUntil(2 * millis);
          }
        });
  }

  /** Waits for a part of a failover, in which a leader sends several heartbeats. */
  void addHeartbeatWait() {
    addSleepUntil(getTimeouts().failoverMillis() / 4);
  }

  boolean isSandboxed() {
    return state.isSandboxed();
  }

  /**
   * Waits until the longest timeout that the target has shown has expired. In virtual time, some
   * waits also outlast timers that no reply shows, such as a lease or the removal of a member.
   * These end at the statement timeout, as a measurement does: a correct node may exit after a
   * longer absence.
   */
  void addTimeoutWait(SeededRandom random) {
    int millis = getTimeouts().longestMillis() * 5 / 4;
    addSleepUntil(millis);
    if (state.isSandboxed()
        && millis < statementTimeoutMillis
        && random.drawChance(LONG_WAIT_PERCENT)) {
      int drawnMillis = random.drawLogUniform(millis, statementTimeoutMillis);
      script.addInstruction(
          () -> {
            int remainingMillis = drawnMillis - getFaultMillis();
            if (remainingMillis > 0) {
              addSleepUntil(getFaultMillis() + state.reserveSleepMillis(remainingMillis));
            }
          });
    }
  }

  /** Measures both timeouts. One node must just have been cut off from a majority. */
  void addMeasurement(Runnable afterFailover) {
    script.addInstruction(
        () -> {
          if (state.isSandboxed()) {
            addServiceWaits(load.drawHealthyNode(), DEFAULT_TIMEOUTS.failoverMillis());
          } else {
            // As a step, this wait would take its whole timeout in each replay without a failover.
            state.awaitService(load.drawHealthyNode(), statementTimeoutMillis);
          }
        });
    script.addInstruction(
        () -> {
          int millis = Math.max(4 * RESOLUTION_MILLIS, getFaultMillis());
          timeouts =
              millis >= statementTimeoutMillis
                  ? DEFAULT_TIMEOUTS
                  : new TargetTimeouts(millis, 2 * millis);
          afterFailover.run();
          script.addInstruction(() -> addReplyMeasurement(countBlockedStatements()));
        });
  }

  /**
   * Awaits {@code node} with growing timeouts, because a replay without a failover waits through
   * all of them.
   */
  private void addServiceWaits(int node, int millis) {
    int startMillis = getFaultMillis();
    int timeoutMillis = Math.min(millis, statementTimeoutMillis - startMillis);
    if (timeoutMillis <= 0) {
      return;
    }
    script.addAction(new Action.AwaitRecovery(node, timeoutMillis));
    script.addInstruction(
        () -> {
          if (getFaultMillis() - startMillis >= timeoutMillis) {
            addServiceWaits(node, getFaultMillis() / 2);
          }
        });
  }

  private void addReplyMeasurement(int blockedCount) {
    int failoverMillis = getTimeouts().failoverMillis();
    if (blockedCount > 0
        && getFaultMillis()
            < Math.min(statementTimeoutMillis, failoverMillis + REPLY_MEASUREMENT_MILLIS)) {
      addWait(new Action.Sleep(failoverMillis / 2));
      script.addInstruction(
          () -> {
            if (countBlockedStatements() < blockedCount) {
              timeouts =
                  new TargetTimeouts(
                      failoverMillis, Math.max(getTimeouts().longestMillis(), getFaultMillis()));
            }
            addReplyMeasurement(countBlockedStatements());
          });
    }
  }

  private int countBlockedStatements() {
    return load.connections.countOutstanding(load.listNodesBelow(Fault.Effect.SUSPENDED)::contains);
  }
}
