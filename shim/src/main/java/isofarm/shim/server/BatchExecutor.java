package isofarm.shim.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Executes the steps of one {@code BATCH} at a time, by the rules of docs/target-protocol.md.
 *
 * <p>The thread that delivers a step's reply starts the next step, so consecutive steps of one
 * session need no context switch. Only that thread uses the batch's state. The event loop's thread
 * meanwhile polls whether the current step is blocked, and then takes the state back.
 */
final class BatchExecutor implements Encodable {
  private static final long POLL_INTERVAL_NANOS = 1_000_000;

  /** A client ends a batch with the step that it expects to block. */
  private static final long LAST_STEP_POLL_INTERVAL_NANOS = 30_000;

  /** Bounds the time for which other connections are not served. */
  private static final long TIMEOUT_NANOS = 20_000_000;

  private static final int MAX_REPLY_BYTES = 1 << 20;

  private final Service service;
  private final Map<Integer, Connection> connectionsBySessionId;
  private final ReplyBuffer replies = new ReplyBuffer();
  private final RequestDecoder steps = new RequestDecoder();
  private final List<Connection> waiters = new ArrayList<>();
  private final List<Connection> abortedConnections = new ArrayList<>();
  private int replyCount;
  private @Nullable Thread eventLoopThread;
  private @Nullable ProtocolException syntaxError;

  /** Null once the batch has ended. */
  private volatile @Nullable Step currentStep;

  BatchExecutor(Service service, Map<Integer, Connection> connectionsBySessionId) {
    this.service = service;
    this.connectionsBySessionId = connectionsBySessionId;
  }

  /** Returns the reply to {@code BATCH encodedSteps}, which is valid until the next call. */
  Encodable executeBatch(Connection sender, String encodedSteps) throws ProtocolException {
    steps.clearInput();
    steps.appendInput(ByteBuffer.wrap(encodedSteps.getBytes(ISO_8859_1)));
    replies.clearBytes();
    replyCount = 0;
    syntaxError = null;
    abortedConnections.clear();
    waiters.clear();
    for (Connection connection : connectionsBySessionId.values()) {
      if (connection != sender && connection.hasOutstandingRequest()) {
        waiters.add(connection);
      }
    }
    eventLoopThread = Thread.currentThread();
    executeSteps();
    awaitLastStep();
    if (syntaxError != null) {
      throw syntaxError;
    }
    addWaits();
    return this;
  }

  /** Adds the lock waits if they include every unanswered statement, and nil otherwise. */
  private void addWaits() {
    List<Integer> unlistedIds = new ArrayList<>();
    for (Connection waiter : waiters) {
      if (waiter.hasOutstandingRequest()) {
        unlistedIds.add(waiter.getSessionId());
      }
    }
    List<Integer> waits = unlistedIds.isEmpty() ? List.of() : service.listWaits();
    for (int index = 0; index < waits.size(); index += 2) {
      unlistedIds.remove(waits.get(index));
    }
    if (unlistedIds.isEmpty()) {
      new IntegerArray(waits).writeTo(replies);
    } else {
      replies.writeBulk(null);
    }
    replyCount++;
  }

  @Override
  public void writeTo(ReplyBuffer buffer) {
    buffer.writeArrayHeader(replyCount);
    buffer.writeBuffer(replies);
  }

  private void awaitLastStep() {
    long startNanos = System.nanoTime();
    long lastStepIntervalNanos = LAST_STEP_POLL_INTERVAL_NANOS;
    for (Step step = currentStep; step != null; step = currentStep) {
      if ((step.connection.isBlocked() || System.nanoTime() - startNanos > TIMEOUT_NANOS)
          && step.connection.cancelRedirection(step)) {
        addStatus("+PENDING");
        waiters.add(step.connection);
        return;
      }
      LockSupport.parkNanos(step.isLast ? lastStepIntervalNanos : POLL_INTERVAL_NANOS);
      if (step.isLast) {
        lastStepIntervalNanos = Math.min(2 * lastStepIntervalNanos, POLL_INTERVAL_NANOS);
      }
    }
  }

  /** Starts steps until one does not reply at once on this thread, or the batch ends. */
  private void executeSteps() {
    try {
      for (Step step = readStep(); step != null; step = readStep()) {
        currentStep = step;
        step.connection.handleRedirectedRequest(step.request, step);
        step.isDispatching = false;
        if (!step.continuesInline) {
          if (step.isLast) {
            wakeEventLoop();
          }
          return;
        }
      }
    } catch (ProtocolException e) {
      syntaxError = e;
    }
    endBatch();
  }

  /** Returns the next step that is not skipped, or null if the batch ends before it. */
  private @Nullable Step readStep() throws ProtocolException {
    for (int index = 0; replyCount > 0 && steps.hasInput() && index < waiters.size(); index++) {
      if (!waiters.get(index).isBlocked()) {
        return null;
      }
    }
    while (steps.hasInput() && replies.getSize() < MAX_REPLY_BYTES) {
      int sessionId = steps.pollInteger();
      List<String> request = sessionId < 0 ? null : steps.pollRequest();
      if (request == null) {
        throw new ProtocolException("step " + (replyCount + 1) + " of BATCH is incomplete");
      }
      Connection connection = connectionsBySessionId.get(sessionId);
      if (connection == null || connection.hasOutstandingRequest()) {
        return null;
      }
      if (!abortedConnections.contains(connection) || isOutsideTransaction(request.get(0))) {
        abortedConnections.remove(connection);
        return new Step(connection, request);
      }
      addStatus("+SKIPPED");
    }
    return null;
  }

  private static boolean isOutsideTransaction(String command) {
    return command.equalsIgnoreCase("BEGIN")
        || command.equalsIgnoreCase("MAINTAIN")
        || command.equalsIgnoreCase("YIELDS");
  }

  private void addStatus(String status) {
    replies.writeLine(status);
    replyCount++;
  }

  private void endBatch() {
    currentStep = null;
    wakeEventLoop();
  }

  private void wakeEventLoop() {
    if (Thread.currentThread() != eventLoopThread) {
      LockSupport.unpark(eventLoopThread);
    }
  }

  private final class Step implements ReplySink {
    final Connection connection;
    final List<String> request;
    final boolean isLast = !steps.hasInput();
    private final Thread dispatcher = Thread.currentThread();

    // Only the dispatcher uses these two.
    boolean isDispatching = true;
    boolean continuesInline;

    Step(Connection connection, List<String> request) {
      this.connection = connection;
      this.request = request;
    }

    @Override
    public void sendReply(Encodable reply) {
      int offset = replies.getSize();
      reply.writeTo(replies);
      replyCount++;
      if (replies.hasPrefix(offset, "-ABORTED")) {
        abortedConnections.add(connection);
      } else if (replies.hasPrefix(offset, "-") || replies.hasPrefix(offset, "+YIELD")) {
        endBatch();
        return;
      }
      if (Thread.currentThread() == dispatcher && isDispatching) {
        continuesInline = true;
      } else {
        executeSteps();
      }
    }
  }
}
