/** The command line, and the drawing of jobs by seed. yardstick/README.md is the manual. */
@NullMarked
package isofarm.yardstick;

import org.jspecify.annotations.NullMarked;
