/** Proves lost, partial and vanished writes in histories with faults. */
@NullMarked
package isofarm.checker.recovery;

import org.jspecify.annotations.NullMarked;
