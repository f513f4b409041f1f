package isofarm.standin;

import isofarm.shim.Feature;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.replicated.Election;
import java.io.File;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses the values of command-line options. */
final class OptionValues {
  private static final int MAX_PORT = 65_535;

  private OptionValues() {}

  static int parsePort(String option, String text) throws UsageException {
    double port = parseDecimal(text);
    if (!(port <= MAX_PORT) || text.contains(".")) {
      throw new UsageException(
          option + " must be an integer from 0 to " + MAX_PORT + ", not '" + text + "'");
    }
    return (int) port;
  }

  static int parseNode(String text) throws UsageException {
    if (!List.of("1", "2", "3").contains(text)) {
      throw new UsageException("--node must be 1, 2 or 3, not '" + text + "'");
    }
    return Integer.parseInt(text);
  }

  static List<InetSocketAddress> parsePeers(String text) throws UsageException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (String address : text.split(",", -1)) {
      String[] parts = address.strip().split(":", -1);
      if (parts.length != 2 || !parts[0].equals("127.0.0.1")) {
        throw new UsageException("each of --peers must be 127.0.0.1:PORT, not '" + address + "'");
      }
      addresses.add(new InetSocketAddress(parts[0], parsePort("a port of --peers", parts[1])));
    }
    if (addresses.size() != 3) {
      throw new UsageException("--peers must list 3 addresses, not " + addresses.size());
    }
    return addresses;
  }

  /** Returns whether {@code text} asks for syncs. */
  static boolean parseDurability(String text) throws UsageException {
    if (!text.equals("kill") && !text.equals("power-loss")) {
      throw new UsageException("--durability must be kill or power-loss, not '" + text + "'");
    }
    return text.equals("power-loss");
  }

  static File parseDataDirectory(String text) throws UsageException {
    if (text.isEmpty()) {
      throw new UsageException("--data-dir must name a directory");
    }
    return new File(text);
  }

  /** Returns the probability for a percentage such as {@code 3}, {@code 0.01} or {@code 10%}. */
  static double parsePercentage(String option, String text) throws UsageException {
    double percentage =
        parseDecimal(text.endsWith("%") ? text.substring(0, text.length() - 1) : text);
    if (!(percentage <= 100)) {
      throw new UsageException(option + " must be a percentage from 0 to 100, not '" + text + "'");
    }
    return percentage / 100;
  }

  /** Returns the nanoseconds of a duration such as {@code 100ms}, {@code 90s} or {@code 1.5h}. */
  static long parseDurationNanos(String option, String text) throws UsageException {
    int unitIndex = text.length();
    while (unitIndex > 0 && Character.isLetter(text.charAt(unitIndex - 1))) {
      unitIndex--;
    }
    double unitNanos =
        switch (text.substring(unitIndex).toLowerCase(Locale.ROOT)) {
          case "us" -> 1e3;
          case "ms" -> 1e6;
          case "s" -> 1e9;
          case "m" -> 60e9;
          case "h" -> 3600e9;
          default -> Double.NaN;
        };
    double nanos = unitNanos * parseDecimal(text.substring(0, unitIndex).strip());
    if (!(nanos <= 1000 * 3600e9)) {
      throw new UsageException(
          option
              + " must be a duration of at most 1000h with a unit (us, ms, s, m, h), not '"
              + text
              + "'");
    }
    return Math.round(nanos);
  }

  /** Returns NaN, which fails every range check, unless {@code text} is an unsigned decimal. */
  private static double parseDecimal(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character != '.' && (character < '0' || character > '9')) {
        return Double.NaN;
      }
    }
    try {
      return Double.parseDouble(text);
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }

  static EngineKind parseEngine(String name) throws UsageException {
    for (EngineKind engine : EngineKind.values()) {
      if (engine.getOptionName().equalsIgnoreCase(name)) {
        return engine;
      }
    }
    throw new UsageException(
        "--engine must be snapshot, serializable, locking, durable or replicated, not '"
            + name
            + "'");
  }

  static Election parseElection(String name) throws UsageException {
    for (Election election : Election.values()) {
      if (election.name().equalsIgnoreCase(name)) {
        return election;
      }
    }
    throw new UsageException("--election must be fixed, single or sharded, not '" + name + "'");
  }

  static Set<Bug> parseBugs(String names) throws UsageException {
    Set<Bug> bugs = EnumSet.noneOf(Bug.class);
    for (String name : names.split(",", -1)) {
      bugs.add(parseBug(name.strip()));
    }
    return bugs;
  }

  private static Bug parseBug(String name) throws UsageException {
    for (Bug bug : Bug.values()) {
      if (bug.getOptionName().equalsIgnoreCase(name) || bug.getAlias().equalsIgnoreCase(name)) {
        return bug;
      }
    }
    throw new UsageException("unknown --bug '" + name + "'; --list-bugs prints the names");
  }

  static Set<Feature> parseFeatures(String names) throws UsageException {
    Set<Feature> features = EnumSet.noneOf(Feature.class);
    if (!names.equalsIgnoreCase("none")) {
      for (String name : names.split(",", -1)) {
        features.add(parseFeature(name.strip()));
      }
    }
    return features;
  }

  private static Feature parseFeature(String name) throws UsageException {
    List<String> knownNames = new ArrayList<>();
    for (Feature feature : Feature.values()) {
      if (feature.getProtocolName().equalsIgnoreCase(name)) {
        return feature;
      }
      knownNames.add(feature.getProtocolName());
    }
    throw new UsageException(
        "unknown feature '" + name + "' in --features; expected none or some of " + knownNames);
  }
}
