/** Adapters for real embedded databases. */
@NullMarked
package isofarm.yardstick.embedded;

import org.jspecify.annotations.NullMarked;
