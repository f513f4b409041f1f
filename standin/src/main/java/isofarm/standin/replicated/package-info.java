/**
 * The replicated engine: three processes, three hash shards, and one Raft group for each shard,
 * whose leader an {@link isofarm.standin.replicated.Election} mode chooses. It is strictly
 * serializable.
 *
 * <p>A session's node is the gateway of its transactions. It reads from the shard leaders, records
 * the version of each read, and buffers writes. At commit the shards validate those versions:
 *
 * <ul>
 *   <li>a read-only transaction needs no log entry, and no validation after a single read;
 *   <li>a transaction on one shard commits with one entry;
 *   <li>any other uses two-phase commit. It prepares its shards in ascending order, so lock waits
 *       cannot form a cycle. The first is its primary shard, whose log decides the outcome.
 * </ul>
 *
 * <p>A shard that holds locks for too long asks the primary to abort, and adopts the outcome that
 * the primary reports. Only the gateway asks for a commit. Calls are repeated until they time out,
 * so shards deduplicate them by transaction identifier.
 */
@NullMarked
package isofarm.standin.replicated;

import org.jspecify.annotations.NullMarked;
