/**
 * A Jepsen-style baseline for the fault search: unscheduled concurrent clients, random faults at
 * random times, final reads, and then isofarm's checker. It shares the product's process control
 * and link proxies, and none of its search or execution.
 */
@NullMarked
package isofarm.benchmarks.baseline;

import org.jspecify.annotations.NullMarked;
