/** Generates the statements that tell a lost write from a stale read. */
@NullMarked
package isofarm.search.audit;

import org.jspecify.annotations.NullMarked;
