package isofarm.config;

import java.util.Collection;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks that the placeholders of a command agree with {@code target.nodes} and {@code faults}. */
final class PlaceholderRules {
  /** The number of links and their ports grows with the square of the node count. */
  private static final int MAX_NODE_COUNT = 16;

  /** Passed on literally, such a word would make all instances share one directory. */
  private static final Pattern MISSPELLED_DATA_DIRECTORY =
      Pattern.compile("(?<!\\$)\\{(data-?dir|data[-_]?directory|DATA_?DIR)}");

  /** A placeholder for another node's port, or an attempt at one. */
  private static final Pattern PEER =
      Pattern.compile(
          "(?<!\\$)\\{(?:(?:proxy|proxies):[^{}]*|(?:addresses:|port:(?![\\w.-]+}))[\\w.:-]*)}");

  private static final Pattern VALID_PEER =
      Pattern.compile(
          "\\{(?:port|proxy|(?:addresses|proxies)(?=:[^:]*$)):([\\w.-]+)(?::([1-9]\\d{0,8}))?}");

  private static final Pattern CLIENT_PORT = Pattern.compile("(?<!\\$)\\{client_port:([^{}]*)}");

  private PlaceholderRules() {}

  static void checkTarget(YamlSection section, TargetSpec target) {
    if (target.nodes() > MAX_NODE_COUNT) {
      throw section.describeKeyError(
          "nodes", "expected at most " + MAX_NODE_COUNT + ", got " + target.nodes());
    } else if (target.nodes() > 1
        && target.command().isEmpty()
        && target.protocol() != Protocol.POSTGRESQL) {
      throw section.describeKeyError(
          "nodes", "protocol " + target.protocol() + " has one node, got " + target.nodes());
    }
    checkWords(section, "command", target.command(), target);
    checkWords(section, "env", target.env().values(), target);
  }

  private static void checkWords(
      YamlSection section, String key, Collection<String> words, TargetSpec target) {
    String text = String.join(" ", words);
    Matcher misspelled = MISSPELLED_DATA_DIRECTORY.matcher(text);
    if (misspelled.find()) {
      throw section.describeKeyError(
          key, "unknown placeholder " + misspelled.group() + "; expected {data_dir}");
    }
    for (Matcher port = CLIENT_PORT.matcher(text); port.find(); ) {
      if (!port.group(1).matches("[1-9]\\d{0,8}")) {
        throw section.describeKeyError(
            key,
            "unknown placeholder "
                + port.group()
                + "; expected {client_port:NODE}, with NODE from 1");
      }
      checkNode(section, key, port.group(), port.group(1), target);
    }
    for (Matcher peer = PEER.matcher(text); peer.find(); ) {
      Matcher parts = VALID_PEER.matcher(peer.group());
      if (!parts.matches()) {
        throw section.describeKeyError(
            key,
            "unknown placeholder %s; expected {port:NAME}, {port:NAME:NODE}, {addresses:NAME}, {proxy:NAME}, {proxy:NAME:NODE} or {proxies:NAME}, with NODE from 1"
                .formatted(peer.group()));
      } else if (parts.group(2) != null) {
        checkNode(section, key, peer.group(), parts.group(2), target);
      }
      if (!joinWords(target).contains("{port:" + parts.group(1) + "}")) {
        throw section.describeKeyError(
            key,
            "%s refers to {port:%s}, which neither command nor env contains"
                .formatted(peer.group(), parts.group(1)));
      }
    }
  }

  private static void checkNode(
      YamlSection section, String key, String placeholder, String node, TargetSpec target) {
    if (Integer.parseInt(node) > target.nodes()) {
      throw section.describeKeyError(
          key,
          "%s names node %s, but target.nodes is %d".formatted(placeholder, node, target.nodes()));
    }
  }

  /** A fault that has no effect would let a campaign pass without testing anything. */
  static void checkFaults(YamlSection root, TargetSpec target) {
    if (!target.faults().isEmpty() && !root.readList("client_command", word -> word).isEmpty()) {
      throw root.describeKeyError(
          "faults", "applies only to generated workloads, not to client_command");
    }
    boolean isH2 =
        target.protocol() == Protocol.H2
            || (target.jdbc() != null && target.jdbc().url().startsWith("jdbc:h2:"));
    for (FaultType fault : target.faults()) {
      if (isH2 && fault.dropsUnsyncedData()) {
        throw root.describeKeyError(
            "faults", fault + " does not apply to H2, which has no setting that syncs each commit");
      }
    }
    if (target.faults().contains(FaultType.PARTITION) && target.nodes() == 1) {
      throw root.describeKeyError("faults", "partition requires target.nodes above 1");
    }
  }

  private static String joinWords(TargetSpec target) {
    return String.join(" ", target.command()) + " " + String.join(" ", target.env().values());
  }
}
