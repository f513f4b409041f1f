/**
 * Spreads bundle archives from the replicas to the workers, and between workers.
 *
 * <p>A replica divides an archive into content-defined chunks, and lists their hashes in a {@link
 * isofarm.transfer.ChunkIndex}. A worker copies the chunks that its earlier archives have, and
 * downloads the others from all replicas and a few random peers at once, the rarest first (Cohen,
 * "Incentives Build Robustness in BitTorrent", 2003). It verifies each chunk before it stores or
 * serves it, so a source can only cost time. See journal/bundle-transfer.md.
 */
@NullMarked
package isofarm.transfer;

import org.jspecify.annotations.NullMarked;
