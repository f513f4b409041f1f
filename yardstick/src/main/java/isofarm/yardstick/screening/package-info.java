/** Enumerates mutants of H2 and JE, keeps those that fail, and combines distinct ones. */
@NullMarked
package isofarm.yardstick.screening;

import org.jspecify.annotations.NullMarked;
