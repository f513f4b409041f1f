/** Places sessions on nodes, and faults between and inside statements. */
@NullMarked
package isofarm.search.fault;

import org.jspecify.annotations.NullMarked;
