/** Adapts the numbers of slots and of concurrent instance starts to the machine's load. */
@NullMarked
package isofarm.worker.load;

import org.jspecify.annotations.NullMarked;
