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
 * <p>A process that restarts without a reboot has a second source of those bounds: the {@link
 * isofarm.replication.gate.Promises} that its predecessor wrote to memory before each vote and
 * acknowledgement. If its disk covers that record, it is restricted as soon as it forms a majority
 * with open peers that confirm the record.
 *
 * <p>The record is outdated if the replica has since voted or acknowledged on another machine. The
 * first start that did so had no confirmed record, so it polled a majority without itself, which
 * includes one of the confirming peers. A peer confirms only if it has been running since it saw
 * the record in use, and no start with another record has polled it ({@code RecordWitness}).
 *
 * <p>The package does no I/O, so the server and the simulation in the tests share it.
 */
@NullMarked
package isofarm.replication.gate;

import org.jspecify.annotations.NullMarked;
