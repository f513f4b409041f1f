package isofarm.standin;

import static isofarm.standin.OptionValues.parseDurationNanos;
import static isofarm.standin.OptionValues.parsePercentage;
import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.shim.Feature;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.replicated.Election;
import isofarm.standin.server.Noise;
import java.io.File;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** The parsed command line. usage.txt describes each option. */
final class StandinOptions {
  final Set<Bug> bugs = EnumSet.noneOf(Bug.class);
  final Noise noise = new Noise();
  EngineKind engine = EngineKind.SERIALIZABLE;
  Set<Feature> features = EnumSet.complementOf(EnumSet.noneOf(Feature.class));
  int port;
  @Nullable File dataDirectory;
  boolean syncsFiles;
  int node;
  int peerPort;
  Election election = Election.FIXED;
  List<InetSocketAddress> peers = List.of();

  /** Parses options in the forms {@code --name value} and {@code --name=value}. */
  static StandinOptions parseArguments(String... arguments) throws UsageException {
    StandinOptions options = new StandinOptions();
    Queue<String> remaining = new ArrayDeque<>(arguments.length);
    Collections.addAll(remaining, arguments);
    while (!remaining.isEmpty()) {
      String[] parts = remaining.remove().split("=", 2);
      String value = parts.length == 2 ? parts[1] : remaining.poll();
      options.applyOption(parts[0], value == null ? "" : value);
    }
    for (Bug bug : options.bugs) {
      if (!options.engine.supportsBug(bug)) {
        throw new UsageException(
            "--bug "
                + bug.getOptionName()
                + " needs --engine "
                + bug.getEngine().getOptionName()
                + ", not "
                + options.engine.getOptionName());
      }
    }
    options.checkEngineOptions();
    return options;
  }

  private void checkEngineOptions() throws UsageException {
    if (engine.isPersistent() && dataDirectory == null) {
      throw new UsageException("--engine " + engine.getOptionName() + " needs --data-dir");
    }
    if (engine == EngineKind.REPLICATED) {
      if (node == 0 || peerPort == 0 || peers.isEmpty()) {
        throw new UsageException("--engine replicated needs --node, --peer-port and --peers");
      }
      features.removeAll(List.of(Feature.LOCK, Feature.WAITS, Feature.YIELD, Feature.BATCH));
    } else if (node != 0 || peerPort != 0 || !peers.isEmpty()) {
      throw new UsageException("--node, --peer-port and --peers need --engine replicated");
    } else if (election != Election.FIXED) {
      throw new UsageException("--election needs --engine replicated");
    }
  }

  private void applyOption(String option, String value) throws UsageException {
    switch (option) {
      case "--port" -> port = OptionValues.parsePort(option, value);
      case "--node" -> node = OptionValues.parseNode(value);
      case "--peer-port" -> peerPort = OptionValues.parsePort(option, value);
      case "--election" -> election = OptionValues.parseElection(value);
      case "--peers" -> peers = OptionValues.parsePeers(value);
      case "--data-dir" -> dataDirectory = OptionValues.parseDataDirectory(value);
      case "--durability" -> syncsFiles = OptionValues.parseDurability(value);
      case "--engine" -> engine = OptionValues.parseEngine(value);
      case "--bug" -> bugs.addAll(OptionValues.parseBugs(value));
      case "--features" -> features = OptionValues.parseFeatures(value);
      case "--drift" -> noise.calibrateDrift(parsePercentage(option, value));
      case "--timer-aborts" -> noise.timerAbortProbability = parsePercentage(option, value);
      case "--jitter" -> noise.jitterProbability = parsePercentage(option, value);
      case "--max-jitter" -> noise.maxJitterNanos = parseDurationNanos(option, value);
      case "--unknown-commits" -> noise.unknownCommitProbability = parsePercentage(option, value);
      case "--dropped-connections" ->
          noise.droppedConnectionProbability = parsePercentage(option, value);
      case "--slow-statements" -> noise.slowStatementProbability = parsePercentage(option, value);
      case "--slow-delay" -> noise.slowDelayNanos = parseDurationNanos(option, value);
      case "--crashes" -> noise.crashProbability = parsePercentage(option, value);
      case "--hangs" -> noise.hangProbability = parsePercentage(option, value);
      case "--background-gc" -> noise.backgroundGcNanos = parseDurationNanos(option, value);
      case "--statement-delay" -> noise.statementDelayNanos = parseDurationNanos(option, value);
      case "--start-delay" -> noise.startDelayNanos = parseDurationNanos(option, value);
      case "--transaction-lifetime" ->
          noise.transactionLifetimeNanos = parseDurationNanos(option, value);
      default ->
          throw new UsageException("unknown option '" + option + "'; --help lists the options");
    }
  }

  /** Returns a hash of everything that affects replies, from which no bug name can be read. */
  String computeBuildIdentifier() {
    CRC32 hash = new CRC32();
    hash.update((engine.name() + bugs + features + noise.formatSettings()).getBytes(UTF_8));
    return "standin-" + Long.toHexString(hash.getValue());
  }
}
