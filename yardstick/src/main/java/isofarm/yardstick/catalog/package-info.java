/** The names of engines, bugs and builds, and the campaign file of each build. */
@NullMarked
package isofarm.yardstick.catalog;

import org.jspecify.annotations.NullMarked;
