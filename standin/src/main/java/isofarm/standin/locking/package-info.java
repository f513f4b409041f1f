/**
 * The single-version engine: strict two-phase locking with in-place updates, an undo log, and range
 * locks against phantoms.
 */
@NullMarked
package isofarm.standin.locking;

import org.jspecify.annotations.NullMarked;
