package isofarm.execution;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A server written from the protocol page alone, sharing no code with the product or the stand-in:
 * a thread per connection, exclusive locks, no deadlock detection, and replies written in pieces.
 * System properties: waits, lockTimeoutMillis, noticesClose, delayMillis, defect.
 */
public final class ThreadedServer {
  private static final boolean HAS_WAITS = Boolean.getBoolean("waits");
  private static final long LOCK_TIMEOUT_MILLIS = Long.getLong("lockTimeoutMillis", 3_600_000);
  private static final boolean NOTICES_CLOSE = Boolean.getBoolean("noticesClose");
  private static final long DELAY_MILLIS = Long.getLong("delayMillis", 0);
  private static final String DEFECT = System.getProperty("defect", "");

  private static final Object LATCH = new Object();
  private static final Map<String, String> DATA = new HashMap<>();

  /** The first session of each queue holds the key's lock. */
  private static final Map<String, List<Integer>> LOCK_QUEUES = new HashMap<>();

  private final int sessionId;
  private Map<String, String> writes;
  private Socket socket;

  private ThreadedServer(int sessionId) {
    this.sessionId = sessionId;
  }

  public static void main(String[] arguments) throws IOException {
    try (ServerSocket listener =
        new ServerSocket(Integer.parseInt(arguments[0]), 128, InetAddress.getLoopbackAddress())) {
      for (int count = 0; ; count++) {
        Socket socket = listener.accept();
        ThreadedServer session = new ThreadedServer(1000 + 7 * count);
        new Thread(() -> session.serveConnection(socket)).start();
      }
    }
  }

  private void serveConnection(Socket socket) {
    this.socket = socket;
    try (socket) {
      socket.setTcpNoDelay(true);
      DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      while (true) {
        List<String> words = new ArrayList<>();
        for (int count = readHeader(input); count > 0; count--) {
          words.add(new String(input.readNBytes(readHeader(input)), ISO_8859_1));
          input.skipNBytes(2);
        }
        Thread.sleep(DELAY_MILLIS);
        byte[] reply = (executeRequest(words) + "\r\n").getBytes(ISO_8859_1);
        socket.getOutputStream().write(reply, 0, reply.length / 2);
        socket.getOutputStream().write(reply, reply.length / 2, reply.length - reply.length / 2);
      }
    } catch (IOException | InterruptedException e) {
      endTransaction(DEFECT.equals("commit-on-close"));
    }
  }

  private static int readHeader(DataInputStream input) throws IOException {
    input.readByte();
    int number = 0;
    for (int digit = input.readByte(); digit != '\r'; digit = input.readByte()) {
      number = 10 * number + digit - '0';
    }
    input.readByte();
    return number;
  }

  private String executeRequest(List<String> words) throws InterruptedException {
    String command = words.get(0).toUpperCase(Locale.ROOT);
    synchronized (LATCH) {
      return switch (command) {
        case "PING" -> "+PONG";
        case "BUILD" -> encodeBulk("threaded");
        case "FEATURES" ->
            HAS_WAITS
                ? "*2\r\n" + encodeBulk("waits") + "\r\n" + encodeBulk("future-feature")
                : "*0";
        case "SESSION" -> ":" + sessionId;
        case "WAITS" -> listWaits();
        case "BEGIN" -> beginTransaction(words.get(1));
        case "ROLLBACK" -> endTransaction(false);
        case "COMMIT" -> writes == null ? "-ERR no transaction" : endTransaction(true);
        case "GET", "PUT" -> writes == null ? "-ERR no transaction" : accessKey(words);
        default -> "-ERR unknown command";
      };
    }
  }

  private String beginTransaction(String level) {
    if (writes != null || !level.equals("serializable")) {
      return "-ERR cannot begin";
    }
    writes = new HashMap<>();
    return "+OK";
  }

  private String accessKey(List<String> words) throws InterruptedException {
    String key = words.get(1);
    if (key.equals("huge")) {
      return encodeBulk("h".repeat(30 << 20));
    }
    if (key.startsWith("corrupt")) {
      return "-ERR checksum mismatch in page " + key.hashCode();
    }
    List<Integer> queue = LOCK_QUEUES.computeIfAbsent(key, unused -> new ArrayList<>());
    if (!queue.contains(sessionId)) {
      queue.add(sessionId);
    }
    long deadlineMillis = System.currentTimeMillis() + LOCK_TIMEOUT_MILLIS;
    while (queue.get(0) != sessionId) {
      long remainingMillis = deadlineMillis - System.currentTimeMillis();
      if (remainingMillis <= 0) {
        endTransaction(false);
        return "-ABORTED lock timeout";
      }
      if (NOTICES_CLOSE && isClosedByClient()) {
        throw new InterruptedException();
      }
      LATCH.wait(NOTICES_CLOSE ? 20 : remainingMillis);
    }
    if (words.size() == 3) {
      writes.put(key, words.get(2));
      return DEFECT.equals("integer-put") ? ":1" : "+OK";
    }
    String value = writes.getOrDefault(key, DATA.get(key));
    return value == null ? "$-1" : encodeBulk(value);
  }

  private boolean isClosedByClient() {
    try {
      socket.setSoTimeout(1);
      try {
        return socket.getInputStream().read() < 0;
      } finally {
        socket.setSoTimeout(0);
      }
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  private String endTransaction(boolean commits) {
    synchronized (LATCH) {
      if (commits && writes != null) {
        DATA.putAll(writes);
      }
      writes = null;
      LOCK_QUEUES.values().removeIf(queue -> queue.remove((Integer) sessionId) && queue.isEmpty());
      LATCH.notifyAll();
      return "+OK";
    }
  }

  private static String listWaits() {
    StringBuilder pairs = new StringBuilder();
    int count = 0;
    for (List<Integer> queue : LOCK_QUEUES.values()) {
      for (int index = 1; index < queue.size() && !DEFECT.equals("empty-waits"); index++) {
        pairs.append("\r\n:").append(queue.get(index)).append("\r\n:").append(queue.get(0));
        count += 2;
      }
    }
    return "*" + count + pairs;
  }

  private static String encodeBulk(String text) {
    return "$" + text.length() + "\r\n" + text;
  }
}
