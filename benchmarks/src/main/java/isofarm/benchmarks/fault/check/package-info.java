/**
 * Compares traffic logs with the guarantees. It reads them as plain JSON, and uses no class of the
 * coordinator, the worker or the API.
 */
@NullMarked
package isofarm.benchmarks.fault.check;

import org.jspecify.annotations.NullMarked;
