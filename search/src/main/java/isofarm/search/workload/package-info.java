/**
 * Generates transactions whose histories reveal their version orders: list appends, and unique
 * register writes that follow a read or create the key.
 */
@NullMarked
package isofarm.search.workload;

import org.jspecify.annotations.NullMarked;
