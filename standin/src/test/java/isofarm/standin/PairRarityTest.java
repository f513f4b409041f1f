package isofarm.standin;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.engine.Reply;
import isofarm.standin.server.Database;
import isofarm.standin.server.ReplySink;
import isofarm.standin.server.Session;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Counts the lost updates of the two bugs of the pair under one workload: 8 sessions scheduled
 * uniformly at random, each transaction reading and then writing 1 to 4 of 16 rotating keys.
 */
class PairRarityTest {
  private static final int TRANSACTION_COUNT =
      Integer.getInteger("standin.transactionCount", 200_000);
  private static final int SESSION_COUNT = 8;
  private static final int ACTIVE_KEY_COUNT = 16;
  private static final int TRANSACTIONS_PER_KEY = 50;

  @Test
  void rareBugIsAboutOneThousandTimesRarer() {
    int commonCount = new Workload(Bug.PAIR_COMMON).countLostUpdates();
    int rareCount = new Workload(Bug.PAIR_RARE).countLostUpdates();
    System.out.printf(
        "%d transactions: %d common, %d rare%n", TRANSACTION_COUNT, commonCount, rareCount);
    assertThat((double) commonCount / rareCount).isBetween(500.0, 2000.0);
  }

  private static final class Workload {
    private final Random random = new Random(1);
    private final Database database;
    private final Set<String> overwrittenVersions = new HashSet<>();
    private int startedCount;
    private int lostUpdateCount;

    Workload(Bug bug) {
      database = TestDatabases.createDatabase(EngineKind.SNAPSHOT, Set.of(bug), 0);
    }

    int countLostUpdates() {
      List<Client> clients = new ArrayList<>();
      while (clients.size() < SESSION_COUNT) {
        clients.add(new Client());
      }
      while (startedCount < TRANSACTION_COUNT) {
        clients.get(random.nextInt(SESSION_COUNT)).sendNextRequest();
      }
      return lostUpdateCount;
    }

    private final class Client implements ReplySink {
      private final Session session = database.openSession(this);
      private final Queue<List<String>> requests = new ArrayDeque<>();
      private final List<String> readVersions = new ArrayList<>();

      void sendNextRequest() {
        if (requests.isEmpty()) {
          generateTransaction();
        }
        session.handleRequest(requests.element());
      }

      private void generateTransaction() {
        int firstKey = ++startedCount / TRANSACTIONS_PER_KEY;
        readVersions.clear();
        requests.add(List.of("BEGIN", "snapshot-isolation"));
        for (int key :
            random
                .ints(firstKey, firstKey + ACTIVE_KEY_COUNT)
                .distinct()
                .limit(1 + random.nextInt(4))
                .toArray()) {
          requests.add(List.of("GET", "k" + key));
          requests.add(List.of("PUT", "k" + key, Integer.toString(startedCount)));
        }
        requests.add(List.of("COMMIT"));
      }

      @Override
      public void sendReply(Reply reply) {
        List<String> request = requests.remove();
        if (reply instanceof Reply.Bulk bulk) {
          readVersions.add(request.get(1) + "=" + bulk.value());
        } else if (requests.isEmpty() && reply.equals(Reply.Line.OK)) {
          if (readVersions.stream().anyMatch(overwrittenVersions::contains)) {
            lostUpdateCount++;
          }
          overwrittenVersions.addAll(readVersions);
        }
      }
    }
  }
}
