/** Measures shrinking, triage and grouping on stand-in processes. */
@NullMarked
package isofarm.benchmarks.shrinker;

import org.jspecify.annotations.NullMarked;
