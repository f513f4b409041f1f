/** The one rule by which repeated replays become a decision. */
@NullMarked
package isofarm.shrinker.statistics;

import org.jspecify.annotations.NullMarked;
