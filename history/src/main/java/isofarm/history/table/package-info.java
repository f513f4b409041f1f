/**
 * A history as columns of primitives, whichever format it came from. Transactions, accesses, keys,
 * values and lists are dense indexes. An access is one operation on one key, so a scan has one
 * access per key. Lists share their prefixes in a trie, so a read costs one integer.
 */
@NullMarked
package isofarm.history.table;

import org.jspecify.annotations.NullMarked;
