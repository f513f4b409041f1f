/** The layout of the data directory, durable file operations and repair at start-up. */
@NullMarked
package isofarm.replication.storage;

import org.jspecify.annotations.NullMarked;
