/**
 * Raft for three nodes, after Ongaro's thesis (2014): elections with pre-votes (9.6), snapshots
 * (5.1), confirmed reads (6.4) and leadership transfer (3.10). A node and any one peer are a
 * quorum.
 *
 * <p>A replica has no thread and no clock: it reacts to messages and ticks. Its host chooses the
 * election timeouts, and may name a preferred leader.
 */
@NullMarked
package isofarm.standin.raft;

import org.jspecify.annotations.NullMarked;
