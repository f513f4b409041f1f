package isofarm.replication;

import java.util.regex.Pattern;

/**
 * A member of the replica group.
 *
 * @param id the member's name: letters, digits, dots, hyphens and underscores
 * @param host the host name or IP address at which other members reach it
 * @param port the one TCP port for Raft, recovery and blob traffic
 */
public record Peer(String id, String host, int port) {
  private static final Pattern ID_FORMAT = Pattern.compile("[A-Za-z0-9._-]{1,64}");

  public Peer {
    if (!ID_FORMAT.matcher(id).matches()) {
      throw new IllegalArgumentException("replica id must match " + ID_FORMAT + ": " + id);
    }
    if (host.isBlank() || port < 1 || port > 65535) {
      throw new IllegalArgumentException(
          "replica " + id + " needs a host and a port from 1 to 65535: " + host + ":" + port);
    }
  }
}
