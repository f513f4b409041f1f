/** Serves an engine over the target protocol. */
@NullMarked
package isofarm.yardstick.server;

import org.jspecify.annotations.NullMarked;
