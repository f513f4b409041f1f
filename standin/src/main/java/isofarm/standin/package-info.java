/**
 * The stand-in: a transactional key-value database that speaks the target protocol, with five
 * correct engines, switchable bugs and switchable noise. It depends on the JDK only.
 *
 * <p>The farm starts thousands of short-lived instances, so code that runs before the first reply
 * avoids lambdas, streams and regular expressions, whose bootstrap would dominate the start time.
 */
@NullMarked
package isofarm.standin;

import org.jspecify.annotations.NullMarked;
