/**
 * A replicated state machine with a content-addressed blob store, on Apache Ratis.
 *
 * <p>An {@link isofarm.replication.Application} is replicated by one {@link
 * isofarm.replication.Replica} per process. An acknowledged command, and every blob attached to it,
 * is on the disks of a majority. Every start passes a recovery gate, because a replica cannot
 * detect that its own disk was rolled back.
 */
@NullMarked
package isofarm.replication;

import org.jspecify.annotations.NullMarked;
