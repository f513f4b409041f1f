/** Black-box coverage of a run, and the steering of later runs' swarm weights by it. */
@NullMarked
package isofarm.search.feedback;

import org.jspecify.annotations.NullMarked;
