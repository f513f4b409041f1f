package isofarm.standin.server;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;

/**
 * The background thread that rewrites {@code statistics.txt} in the data directory once a second
 * while requests arrive. It never touches the engine, so it cannot change a reply.
 */
public final class StatisticsWriter implements Runnable {
  private static final long INTERVAL_MILLIS = 1000;

  private final Database database;
  private final File dataDirectory;

  private StatisticsWriter(Database database, File dataDirectory) {
    this.database = database;
    this.dataDirectory = dataDirectory;
  }

  public static void startThread(Database database, File dataDirectory) {
    Thread thread = new Thread(new StatisticsWriter(database, dataDirectory), "statistics");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void run() {
    long writtenCount = 0;
    try {
      while (true) {
        Thread.sleep(INTERVAL_MILLIS);
        long requestCount = database.getRequestCount();
        if (requestCount != writtenCount) {
          Files.writeString(
              dataDirectory.toPath().resolve("statistics.txt"),
              "request_count " + requestCount + "\n");
          writtenCount = requestCount;
        }
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("standin: stopped writing statistics to '" + dataDirectory + "': " + e);
    }
  }
}
