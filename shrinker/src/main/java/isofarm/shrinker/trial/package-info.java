/** Replays a schedule until a sequential test decides whether it fails. */
@NullMarked
package isofarm.shrinker.trial;

import org.jspecify.annotations.NullMarked;
