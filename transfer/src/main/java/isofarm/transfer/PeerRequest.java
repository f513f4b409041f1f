package isofarm.transfer;

import org.jspecify.annotations.Nullable;

/**
 * Asks a replica for the peers of a bundle.
 *
 * @param sender null for a worker that cannot listen
 */
public record PeerRequest(@Nullable Peer sender) {}
