/** The catalog of bugs and builds, and the runner that scores an isofarm binary on them. */
@NullMarked
package isofarm.yardstick;

import org.jspecify.annotations.NullMarked;
