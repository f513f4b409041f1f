/** The log's commands and the deterministic state around the application. */
@NullMarked
package isofarm.replication.state;

import org.jspecify.annotations.NullMarked;
