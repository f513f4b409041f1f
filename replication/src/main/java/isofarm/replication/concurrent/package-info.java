/** Threads for background work. */
@NullMarked
package isofarm.replication.concurrent;

import org.jspecify.annotations.NullMarked;
