/** The faults of a node's data directory: held writes and syncs, and the loss of unsynced data. */
@NullMarked
package isofarm.target.disk;

import org.jspecify.annotations.NullMarked;
