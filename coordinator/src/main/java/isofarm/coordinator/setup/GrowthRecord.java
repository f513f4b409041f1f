package isofarm.coordinator.setup;

import isofarm.base.DurableFiles;
import isofarm.base.Json;
import isofarm.replication.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The present members of a replica whose {@code cluster.json} names only itself, in a file beside
 * that one. Without it, that replica would found a second cluster on an empty or old disk.
 */
public final class GrowthRecord {
  static final String FILE_NAME = "members.json";

  private static final Logger LOG = LoggerFactory.getLogger(GrowthRecord.class);

  private final Path file;
  private final List<Peer> configuredPeers;
  private List<Peer> peers;

  public GrowthRecord(ClusterDirectory directory, ClusterConfig config) throws IOException {
    file = directory.path().resolve(FILE_NAME);
    configuredPeers = config.members().stream().map(ClusterConfig::convertToPeer).toList();
    peers = configuredPeers;
    if (configuredPeers.size() == 1 && Files.exists(file)) {
      List<Peer> stored = List.of(Json.parseStored(Files.readAllBytes(file), Peer[].class));
      if (stored.containsAll(configuredPeers)) {
        LOG.warn(
            "{} has the members of a grown cluster; delete it only to found a new cluster", file);
        peers = stored;
      }
    }
  }

  /** Returns the recorded members, or else the configured ones. */
  public List<Peer> getPeers() {
    return peers;
  }

  /** Records the {@code members} that an open replica reports. */
  public void recordMembers(List<Peer> members) {
    if (configuredPeers.size() > 1
        || members.equals(peers)
        || !members.containsAll(configuredPeers)) {
      return;
    }
    peers = members;
    try {
      if (members.size() == 1) {
        Files.deleteIfExists(file);
      } else {
        DurableFiles.writeAtomically(file, Json.MAPPER.writeValueAsBytes(members));
      }
    } catch (IOException e) {
      LOG.error(
          "cannot update {}, so copy the present cluster.json before the next start: {}",
          file,
          e.toString());
    }
  }
}
