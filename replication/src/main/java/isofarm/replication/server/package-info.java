/** Assembles Raft, the recovery gate and the blob store into a replica. */
@NullMarked
package isofarm.replication.server;

import org.jspecify.annotations.NullMarked;
