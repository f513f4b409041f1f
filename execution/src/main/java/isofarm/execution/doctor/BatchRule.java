package isofarm.execution.doctor;

import static isofarm.execution.doctor.ScriptClient.createGet;
import static isofarm.execution.doctor.ScriptClient.createPut;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.BatchStep;
import java.time.Duration;
import java.util.List;

/** Checks {@code BATCH}. The driver itself checks each reply against the rules for skipping. */
final class BatchRule {
  /** A pending step without a reply after this long is taken to wait for the lock. */
  private static final Duration BLOCKING_TIMEOUT = Duration.ofMillis(300);

  private static final int WRITER_STEP_COUNT = 2;

  private BatchRule() {}

  static void checkBatches(ScriptClient client) throws RuleViolation, InterruptedException {
    checkOrder(client);
    checkBlocking(client);
  }

  private static void checkOrder(ScriptClient client) throws RuleViolation, InterruptedException {
    String key = client.createKey("k");
    int writer = client.beginTransaction();
    int reader = client.openSession();
    List<BatchStep> steps =
        List.of(
            new BatchStep(writer, createPut(key, "1")),
            new BatchStep(writer, Request.COMMIT),
            new BatchStep(reader, client.createBegin()),
            new BatchStep(reader, createGet(key)));
    for (int index = 0; index < steps.size(); ) {
      // A second batch lets the commit become visible before the reader begins.
      int endIndex =
          client.allowsLag() && index < WRITER_STEP_COUNT ? WRITER_STEP_COUNT : steps.size();
      for (Reply element : executeBatch(client, steps.subList(index, endIndex))) {
        BatchStep step = steps.get(index++);
        Reply reply =
            element.equals(BatchStep.PENDING)
                ? client.awaitReply(step.session(), step.request())
                : element;
        client.recordReply(step.request(), element);
        Reply expected = step.request().verb() == Verb.GET ? new Reply.Value("1") : Reply.OK;
        if (!reply.equals(expected)) {
          throw client.recordViolation(step.request(), expected, reply);
        }
      }
    }
    client.expectReply(reader, Request.COMMIT, Reply.OK);
  }

  private static void checkBlocking(ScriptClient client)
      throws RuleViolation, InterruptedException {
    Request write = createPut(client.createKey("locked"), "1");
    int holder = client.beginTransaction();
    client.expectReply(holder, write, Reply.OK);
    int waiter = client.openSession();
    List<Reply> replies =
        executeBatch(
            client,
            List.of(new BatchStep(waiter, client.createBegin()), new BatchStep(waiter, write)));
    if (!replies.contains(BatchStep.PENDING)
        || client.pollReply(waiter, BLOCKING_TIMEOUT) != null) {
      return;
    }
    BatchStep rollback = new BatchStep(holder, Request.ROLLBACK);
    if (executeBatch(client, List.of(rollback, rollback)).size() > 1) {
      throw new RuleViolation("BATCH continued after a ROLLBACK that unblocked a statement", false);
    }
    client.awaitReply(waiter, write);
  }

  /** Returns at least one element, by sending the first step alone if the batch executed none. */
  private static List<Reply> executeBatch(ScriptClient client, List<BatchStep> steps)
      throws RuleViolation, InterruptedException {
    List<Reply> replies = client.getInstance().getDriver().executeBatch(steps);
    if (replies == null) {
      throw new RuleViolation("the target closed the connection during BATCH", true);
    } else if (replies.isEmpty()) {
      client.getInstance().getDriver().sendRequest(steps.get(0).session(), steps.get(0).request());
      return List.of(BatchStep.PENDING);
    }
    return replies;
  }
}
