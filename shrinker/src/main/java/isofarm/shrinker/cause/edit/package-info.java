/** The edited schedules of experiments, and the search for the plainest that still hits. */
@NullMarked
package isofarm.shrinker.cause.edit;

import org.jspecify.annotations.NullMarked;
