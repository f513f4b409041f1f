/** The parameters and counts of runs, as they are stored and sent between processes. */
@NullMarked
package isofarm.history.run;

import org.jspecify.annotations.NullMarked;
