package isofarm.target;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.shim.Feature;
import isofarm.target.host.NativeClock;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The client sessions of a running database. Sessions are numbered from 1, connect on first use and
 * have at most one outstanding request. One thread uses a driver at a time.
 *
 * <p>A method that talks to the database throws {@link TargetFailureException} if the database has
 * crashed, has hung or breaks its protocol. The loss of a single connection is not a failure: it is
 * the reply {@link Reply#CLOSED}.
 */
public interface Driver extends AutoCloseable {
  TargetInfo getInfo();

  default TargetClock getClock() {
    return NativeClock.INSTANCE;
  }

  /** Returns how long a statement may take while it is not waiting for a lock. */
  Duration getStatementTimeout();

  /** Opens the connection of {@code session} unless it is open. */
  default void openSession(int session) throws InterruptedException {}

  /** Sends {@code request} without waiting for its reply. */
  void sendRequest(int session, Request request) throws InterruptedException;

  /**
   * Executes a prefix of {@code steps} in order, and returns an element for each step of it. The
   * target is quiescent after each but the last. Requires {@link Feature#BATCH}.
   *
   * @return null if the connection was lost, so that any prefix may have been executed
   */
  default @Nullable List<Reply> executeBatch(List<BatchStep> steps) throws InterruptedException {
    return List.of();
  }

  /**
   * Passes the replies that have arrived to {@code consumer}. If there are none, waits up to {@code
   * timeoutNanos} for the first.
   *
   * @return whether there was a reply
   */
  boolean pollReplies(long timeoutNanos, ReplyConsumer consumer) throws InterruptedException;

  /** Returns the time to which {@link #pollReplies} rounds a shorter, nonzero timeout up. */
  default Duration getPollResolution() {
    return Duration.ZERO;
  }

  /** Returns the sessions that wait for a lock now. Requires {@link Feature#WAITS}. */
  WaitGraph probeWaits() throws InterruptedException;

  /**
   * Aborts the blocked statement of {@code victim}, which is on a wait-for cycle, if this database
   * leaves deadlocks to its client. The statement's reply then arrives as any other.
   *
   * @return false if the database resolves deadlocks itself
   */
  default boolean resolveDeadlock(int victim) throws InterruptedException {
    return false;
  }

  /** Closes the connection of {@code session}. Its outstanding request gets no reply. */
  void closeSession(int session) throws InterruptedException;

  /** Returns normally if the database is running and answers within the statement timeout. */
  void checkHealth() throws InterruptedException;

  /**
   * Ends all transactions and removes all keys, after which every session number is unused again. A
   * RESP target without RESET keeps its keys, and later requests go to a new key range.
   *
   * @return false if that is unsupported or unsafe now; the instance must then be closed
   */
  boolean resetData() throws InterruptedException;

  /**
   * Returns the SQL text that the request of {@code step} ran as, or null if the protocol is not
   * SQL.
   */
  default @Nullable String formatSql(Step step) {
    return null;
  }

  /** Closes every connection. */
  @Override
  void close();

  /** Returns null unless the target speaks the target protocol. Of several nodes, one answers. */
  default @Nullable RawCommandSupport findRawCommandSupport() {
    return null;
  }
}
