/** Proves lost, partial and vanished writes. */
@NullMarked
package isofarm.checker.recovery;

import org.jspecify.annotations.NullMarked;
