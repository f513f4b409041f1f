/** Measures how many statements each search strategy needs to prove each bug. */
@NullMarked
package isofarm.benchmarks.search;

import org.jspecify.annotations.NullMarked;
