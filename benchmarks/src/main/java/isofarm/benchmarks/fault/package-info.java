/**
 * The fault check: real coordinator and worker processes are recorded while they fail, and the
 * record is compared with the guarantees P1 to P5. benchmarks/README.md describes the commands.
 */
@NullMarked
package isofarm.benchmarks.fault;

import org.jspecify.annotations.NullMarked;
