package isofarm.execution;

import isofarm.config.IsolationLevel;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Short transactions on a few keys, interleaved uniformly at random. It uses required commands
 * only, so it exercises any target.
 */
public final class RandomTransactionSource implements StatementSource {
  private static final int MAX_OPERATIONS = 4;
  private static final int TRANSACTIONS_PER_KEY_SET = 50;

  private final SplittableRandom random;
  private final Request begin;
  private final int keyCount;
  private final int transactionCount;

  /** The requests still to be sent, for each session number. */
  private final List<Deque<Request>> pendingRequests = new ArrayList<>();

  private final List<Integer> idleSessions = new ArrayList<>();
  private int startedCount;
  private int valueCount;

  public RandomTransactionSource(
      long seed, IsolationLevel isolation, int sessionCount, int keyCount, int transactionCount) {
    random = new SplittableRandom(seed);
    begin = new Request(Verb.BEGIN, isolation.toString(), "");
    this.keyCount = keyCount;
    this.transactionCount = transactionCount;
    for (int count = 0; count < sessionCount; count++) {
      addSession();
    }
  }

  private void addSession() {
    pendingRequests.add(new ArrayDeque<>());
    idleSessions.add(pendingRequests.size());
  }

  @Override
  public @Nullable Release chooseRelease() {
    while (!idleSessions.isEmpty()) {
      int session = idleSessions.remove(random.nextInt(idleSessions.size()));
      Deque<Request> requests = pendingRequests.get(session - 1);
      if (requests.isEmpty() && startedCount < transactionCount) {
        generateTransaction(requests);
      }
      if (!requests.isEmpty()) {
        return new Release(session, requests.removeFirst());
      }
    }
    return null;
  }

  private void generateTransaction(Deque<Request> requests) {
    int firstKey = startedCount++ / TRANSACTIONS_PER_KEY_SET * keyCount;
    requests.add(begin);
    for (int count = 1 + random.nextInt(MAX_OPERATIONS); count > 0; count--) {
      String key = "k" + (firstKey + random.nextInt(keyCount));
      requests.add(
          random.nextBoolean()
              ? new Request(Verb.GET, key, "")
              : new Request(Verb.PUT, key, Integer.toString(++valueCount)));
    }
    requests.add(Request.COMMIT);
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    if (reply.equals(Reply.CLOSED)) {
      addSession();
      return;
    }
    if (reply instanceof Reply.Failure) {
      Deque<Request> requests = pendingRequests.get(session - 1);
      boolean needsRollback = !requests.isEmpty() && !Reply.isAborted(reply);
      requests.clear();
      if (needsRollback) {
        requests.add(Request.ROLLBACK);
      }
    }
    idleSessions.add(session);
  }
}
