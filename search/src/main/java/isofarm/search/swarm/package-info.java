/**
 * Swarm testing (Groce et al., ISSTA 2012): each round omits or emphasizes workload features at
 * random, because a feature that one bug needs often masks another.
 */
@NullMarked
package isofarm.search.swarm;

import org.jspecify.annotations.NullMarked;
