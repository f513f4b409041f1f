/**
 * A replicated state machine with a content-addressed blob store, on Apache Ratis.
 *
 * <p>An {@link isofarm.replication.Application} is replicated by one {@link
 * isofarm.replication.Replica} per process. An acknowledged command, and every blob attached to it,
 * is on the disks of a majority. Every start passes a recovery gate, because a replica cannot
 * detect that its own disk was rolled back.
 *
 * <p>A replica reaches a member at the address in its own {@code cluster.json}, and uses the log's
 * address only for an id that the file lacks. A whole group can therefore move with its disks: stop
 * it and change the file everywhere. A new host name also needs a new certificate.
 *
 * <h2>Storage</h2>
 *
 * <ul>
 *   <li>{@code replica-format-6}: format version and lock.
 *   <li>{@code raft/}: the term and vote; the log and the latest snapshot, with CRC-32C.
 *   <li>{@code stop-record.json}: the record of the latest clean stop; deleting it is safe.
 *   <li>{@code blobs/HASH}, {@code incoming/}: blobs, and unfinished transfers.
 *   <li>{@code quarantine/}, {@code damaged}: the files that the latest repair discarded; a marker
 *       until the replica opens.
 *   <li>{@code quarantine/diverged-TIME/}: a diverged state, until you delete it.
 * </ul>
 *
 * <p>At start, the log is cut at the first corrupt entry, and the gate treats that as a rollback.
 * An append that a power loss interrupted does not count as corruption, even if only its later
 * sectors reached the disk. A snapshot is taken at stop and every 20,000 entries or 64 MiB, and
 * replaces the log below it. Commands are not applied meanwhile.
 *
 * <p>Blobs are refused when less than 256 MiB is free, which leaves space for the log. A leader
 * that nears this limit, fails to write a blob, or waits 10 s for one write gives up leadership. A
 * replica whose log, vote or incoming snapshot cannot be written closes, and recovers through the
 * gate when the write succeeds again.
 *
 * <h2>A diverged replica</h2>
 *
 * <p>After a forced cold start, a returning replica can have commands that the leader lacks. A
 * forced start raises the term by at least a million, and to the wall clock's microseconds, so that
 * such a replica wins no election. If it bypasses a member, it also logs where the newest reachable
 * log ended, and the leader sends these records with its entries and snapshots. A replica that
 * missed one and has a newer log, or whose applied entries conflict with the leader's, closes,
 * moves its log, its snapshot and hard links to its blobs into {@code quarantine/diverged-TIME/},
 * logs that path, and catches up. That is a complete data directory: to read its findings, start it
 * in a separate cluster beside empty replicas and force a cold start.
 *
 * <h2>Transport</h2>
 *
 * <p>Each replica has one peer port. It always requires TLS 1.3 and a client certificate from the
 * cluster's authority, on loopback too, and clients verify the host name. Any certificate of that
 * authority grants full access to the port, so workers get only {@code ca.pem}. Certificates are
 * valid for ten years and cannot be revoked.
 *
 * <h2>Limits</h2>
 *
 * <ul>
 *   <li>A single replica cannot detect an old disk. It detects the loss of an acknowledged log
 *       entry, and then stays closed until forced.
 *   <li>Running workers remember how long the log was. If it is shorter, as after an old disk or a
 *       forced cold start, the leader logs an error, and the running campaigns cannot pass.
 *   <li>A restart during a membership change needs a majority of open peers.
 *   <li>The gate acts at a start. Never resume a running replica from a snapshot of a virtual
 *       machine's memory.
 *   <li>A forced cold start bypasses the unreachable members, so one that is still running can
 *       confirm an outdated record until the forced replicas have reached it.
 *   <li>A command has at most 4 MiB. At most 64 MiB or 65,536 commands wait for the log; further
 *       ones are refused.
 *   <li>A membership change cannot add a majority at once: grow from 1 to 3 replicas in two steps.
 *   <li>The gate's simulation and model cover a fixed membership. Membership changes are tested
 *       only by example.
 * </ul>
 *
 * <p>A replica whose {@code cluster.json} names only itself records a growth in {@code
 * members.json} beside it, so that it never leads alone again. Delete that file only to found a new
 * cluster.
 */
@NullMarked
package isofarm.replication;

import org.jspecify.annotations.NullMarked;
