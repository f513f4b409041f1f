package isofarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.util.List;
import java.util.stream.IntStream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * An external client: threads that read and then overwrite one of two keys. Arguments: port, thread
 * count.
 */
public final class JedisClient {
  private static final int TRANSACTIONS_PER_THREAD = 25;

  private JedisClient() {}

  public static void main(String[] arguments) throws InterruptedException {
    runThreads(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), arguments[2]);
  }

  static void runThreads(int port, int threadCount, String level) throws InterruptedException {
    List<Thread> threads =
        IntStream.range(0, threadCount)
            .mapToObj(index -> new Thread(() -> runTransactions(port, index, level)))
            .toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static void runTransactions(int port, int threadIndex, String level) {
    try (Jedis jedis =
        new Jedis(InetAddress.getLoopbackAddress().getHostAddress(), port, 120_000)) {
      jedis.clientSetname("thread-" + threadIndex);
      for (int index = 0; index < TRANSACTIONS_PER_THREAD; index++) {
        String key = "k" + (threadIndex + index) % 2;
        try {
          sendCommand(jedis, "BEGIN", level);
          sendCommand(jedis, "GET", key);
          sendCommand(jedis, "PUT", key, threadIndex + "-" + index);
          sendCommand(jedis, "COMMIT");
        } catch (JedisDataException e) {
          sendCommand(jedis, "ROLLBACK");
        }
      }
    }
  }

  private static void sendCommand(Jedis jedis, String command, String... arguments) {
    jedis.sendCommand(() -> command.getBytes(UTF_8), arguments);
  }
}
