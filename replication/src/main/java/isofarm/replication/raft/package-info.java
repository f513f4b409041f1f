/** Apache Ratis, configured and extended with the recovery gate and the peer transport. */
@NullMarked
package isofarm.replication.raft;

import org.jspecify.annotations.NullMarked;
