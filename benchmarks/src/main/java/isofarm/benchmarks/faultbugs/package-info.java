/** Measures the fault search on the bugs of the durable and replicated stand-in engines. */
@NullMarked
package isofarm.benchmarks.faultbugs;

import org.jspecify.annotations.NullMarked;
