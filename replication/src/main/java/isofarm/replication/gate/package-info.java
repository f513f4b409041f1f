/**
 * The recovery gate: the rules that keep Raft safe when a replica starts on an old or empty disk.
 *
 * <p>Raft assumes that a replica remembers its votes and acknowledged entries. Its disk cannot show
 * whether it does, so every start is treated as a possible rollback. The replica starts
 * <em>closed</em>: it receives entries, but it does not vote or campaign, and its acknowledgements
 * count toward no quorum. It commits a fresh nonce through the leader and opens once it has applied
 * that nonce.
 *
 * <p>Why that suffices: a majority of <em>other</em> replicas stored the nonce after this start.
 * Every entry that this replica acknowledged earlier, and that can still commit, precedes the
 * nonce. Every candidate that it voted for earlier lacks the nonce, so it cannot collect a majority
 * any more. No step depends on a timeout.
 *
 * <p>Without a majority of open replicas no nonce can commit. This is a <em>cold start</em>: the
 * replica needs a report from every member, and is then <em>restricted</em> to terms and logs at
 * least as new as any that it can have forgotten. That is safe if at most a minority is rolled back
 * at the same time.
 *
 * <p>A clean stop gives a second source of those bounds: the {@link
 * isofarm.replication.gate.StopRecord}. It holds the final term and log position, and names
 * <em>witnesses</em>: peers that form a majority with the replica. The next start is restricted as
 * soon as every witness confirms that it has been running since, and that no other start of this
 * replica has polled it.
 *
 * <p>The record is outdated if a later start has voted or acknowledged. That start first polled all
 * witnesses, all members, or a majority without itself, and each of these includes a witness. A
 * crash leaves no record: a lagging peer cannot tell whether the replica and the unreachable
 * members committed entries without it, and anything on the replica's machine can be restored.
 *
 * <p>The package does no I/O, so the server and the simulation in the tests share it.
 */
@NullMarked
package isofarm.replication.gate;

import org.jspecify.annotations.NullMarked;
