package isofarm.transfer;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.base.TimeSource;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One replica's list of the workers that have announced each bundle, in memory. Thread-safe. */
public final class PeerTracker {
  private static final int MAX_BUNDLE_COUNT = 128;
  private static final int MAX_PEER_COUNT = 1024;
  private static final int REPLY_PEER_COUNT = 24;
  private static final int MAX_TEXT_LENGTH = 256;
  private static final Duration EXPIRY = Duration.ofHours(1);

  private final TimeSource clock;

  /** Both levels are in the order of the latest announcement. */
  private final Map<String, Map<URI, Announcement>> bundles = new LinkedHashMap<>(16, 0.75f, true);

  private record Announcement(Peer peer, long nanos) {}

  public PeerTracker(TimeSource clock) {
    this.clock = clock;
  }

  /** Adds {@code peer}, unless it is null, and returns a random sample of the bundle's others. */
  public synchronized List<Peer> announcePeer(String hash, @Nullable Peer peer) {
    Map<URI, Announcement> peers =
        bundles.computeIfAbsent(hash, unused -> new LinkedHashMap<>(16, 0.75f, true));
    long nowNanos = clock.getNanos();
    if (peer != null) {
      validatePeer(peer);
      peers.put(peer.endpoint(), new Announcement(peer, nowNanos));
    }
    removeOldest(bundles, MAX_BUNDLE_COUNT);
    removeOldest(peers, MAX_PEER_COUNT);
    peers.values().removeIf(each -> nowNanos - each.nanos() > EXPIRY.toNanos());
    List<Peer> others = new ArrayList<>(peers.values().stream().map(Announcement::peer).toList());
    others.remove(peer);
    Collections.shuffle(others);
    return List.copyOf(others.subList(0, Math.min(others.size(), REPLY_PEER_COUNT)));
  }

  private static void validatePeer(Peer peer) {
    if (!"https".equals(peer.endpoint().getScheme())
        || peer.endpoint().getHost() == null
        || (peer.endpoint() + peer.certificateHash() + peer.accessKey()).length()
            > MAX_TEXT_LENGTH) {
      throw new ApiException(
          ErrorCode.INVALID,
          "a peer needs an https endpoint, and at most " + MAX_TEXT_LENGTH + " characters in all");
    }
  }

  private static void removeOldest(Map<?, ?> entries, int maxSize) {
    if (entries.size() > maxSize) {
      entries.remove(entries.keySet().iterator().next());
    }
  }
}
