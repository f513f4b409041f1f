/** Heartbeats, leases and task results. */
@NullMarked
package isofarm.api.work;

import org.jspecify.annotations.NullMarked;
