/** The entry point and the pieces that commands share. */
@NullMarked
package isofarm.cli;

import org.jspecify.annotations.NullMarked;
