/** Decides by replays whether two cases show one bug. */
@NullMarked
package isofarm.shrinker.exchange;

import org.jspecify.annotations.NullMarked;
