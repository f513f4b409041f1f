/** Sessions on several nodes, and on nodes that are killed, paused and restarted. */
@NullMarked
package isofarm.target.routing;

import org.jspecify.annotations.NullMarked;
