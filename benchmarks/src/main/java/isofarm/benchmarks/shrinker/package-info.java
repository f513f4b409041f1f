/** Measures and audits shrinking. */
@NullMarked
package isofarm.benchmarks.shrinker;

import org.jspecify.annotations.NullMarked;
