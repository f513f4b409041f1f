/** Anomalies and the evidence that proves them. */
@NullMarked
package isofarm.history.proof;

import org.jspecify.annotations.NullMarked;
