package isofarm.standin;

import isofarm.standin.engine.Bug;
import isofarm.standin.server.Database;
import isofarm.standin.server.EventLoop;
import isofarm.standin.server.StatisticsWriter;
import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** The stand-in's entry point. */
public final class StandinMain {
  private static final int EXIT_INVALID_USAGE = 2;
  private static final int EXIT_FAILURE = 3;

  private StandinMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    List<String> argumentList = Arrays.asList(arguments);
    if (argumentList.contains("--help") || argumentList.contains("-h")) {
      System.out.print(Resources.readText("usage.txt"));
    } else if (argumentList.contains("--list-bugs")) {
      printBugs();
    } else {
      try {
        runServer(StandinOptions.parseArguments(arguments));
      } catch (UsageException e) {
        System.err.println("standin: " + e.getMessage());
        System.exit(EXIT_INVALID_USAGE);
      } catch (RuntimeException e) {
        // The timer thread would otherwise keep a failed server's process alive.
        e.printStackTrace();
        System.exit(EXIT_FAILURE);
      }
    }
  }

  private static void printBugs() {
    for (Bug bug : Bug.values()) {
      String level = bug.getEngine().getStrongestLevel().getProtocolName();
      System.out.println(
          String.join(
              "\t",
              bug.getOptionName(),
              bug.getEngine().getOptionName(),
              level,
              level,
              bug.isReserved() ? "reserved" : "development",
              Integer.toString(bug.getOperationCount()),
              Integer.toString(bug.getTransactionCount())));
    }
  }

  private static void runServer(StandinOptions options)
      throws UsageException, InterruptedException {
    File dataDirectory = options.dataDirectory;
    if (dataDirectory != null && !dataDirectory.isDirectory() && !dataDirectory.mkdirs()) {
      throw new UsageException(
          "--data-dir '" + dataDirectory + "' is not a directory and cannot be created");
    }
    if (options.noise.startDelayNanos > 0) {
      TimeUnit.NANOSECONDS.sleep(options.noise.startDelayNanos);
    }
    Database database =
        new Database(
            options.engine,
            options.bugs,
            options.features,
            options.computeBuildIdentifier(),
            new SplittableRandom());
    try {
      EventLoop eventLoop = new EventLoop(database, options.noise, options.port);
      if (options.port == 0) {
        System.out.println(eventLoop.getPort());
      }
      if (dataDirectory != null) {
        StatisticsWriter.startThread(database, dataDirectory);
      }
      eventLoop.serveForever();
    } catch (IOException e) {
      System.err.println("standin: cannot serve 127.0.0.1:" + options.port + ": " + e.getMessage());
      System.exit(EXIT_FAILURE);
    }
  }
}
