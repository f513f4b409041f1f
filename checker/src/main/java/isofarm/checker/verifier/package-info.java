/** Re-checks a proof against the raw history. It shares no inference code with the checker. */
@NullMarked
package isofarm.checker.verifier;

import org.jspecify.annotations.NullMarked;
