package isofarm.standin;

import static java.util.Objects.requireNonNull;

import isofarm.standin.durable.DurableEngine;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.Engine;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.replicated.PeerNetwork;
import isofarm.standin.replicated.ReplicatedEngine;
import isofarm.standin.server.Database;
import isofarm.standin.server.StandinServer;
import isofarm.standin.server.StatisticsWriter;
import isofarm.standin.storage.DirectoryDisk;
import isofarm.standin.storage.Disk;
import java.io.File;
import java.io.IOException;
import java.nio.channels.Selector;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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
              bug.getEngine().isPersistent() ? "strict-serializable" : level,
              bug.getAlias(),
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
    try {
      Selector selector = Selector.open();
      PeerNetwork network =
          options.engine == EngineKind.REPLICATED ? joinPeers(options, selector) : null;
      Database database = openDatabase(options, network);
      StandinServer server = new StandinServer(database, options.noise, options.port, selector);
      if (network != null) {
        server.repeatTask(
            TimeUnit.MILLISECONDS.toNanos(ReplicatedEngine.TICK_MILLIS), network::advanceTick);
      }
      if (options.port == 0) {
        System.out.println(server.getPort());
      }
      if (dataDirectory != null) {
        StatisticsWriter.startThread(database, dataDirectory);
      }
      server.serveForever();
    } catch (IOException e) {
      String peerAddress = options.peerPort == 0 ? "" : " and 127.0.0.1:" + options.peerPort;
      System.err.println(
          "standin: cannot serve 127.0.0.1:" + options.port + peerAddress + ": " + e.getMessage());
      System.exit(EXIT_FAILURE);
    }
  }

  private static PeerNetwork joinPeers(StandinOptions options, Selector selector)
      throws IOException {
    return new PeerNetwork(
        new PeerNetwork.Membership(options.node, options.peerPort, options.peers),
        options.election,
        options.bugs,
        openDisk(options),
        selector);
  }

  private static Database openDatabase(StandinOptions options, @Nullable PeerNetwork network) {
    String build = options.computeBuildIdentifier();
    if (!options.engine.isPersistent()) {
      return new Database(
          options.engine, options.bugs, options.features, build, new SplittableRandom());
    }
    Engine engine =
        network == null ? new DurableEngine(options.bugs, openDisk(options)) : network.getEngine();
    return new Database(options.engine, engine, options.features, build);
  }

  private static Disk openDisk(StandinOptions options) {
    return new DirectoryDisk(requireNonNull(options.dataDirectory), options.syncsFiles);
  }
}
