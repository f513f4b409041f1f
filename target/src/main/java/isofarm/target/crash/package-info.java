/**
 * Recognizes the reports of sanitizers, panics and stack traces in a target's output, and reduces
 * each to a message and its top frames (journal/crash-reports.md). It performs no I/O.
 */
@NullMarked
package isofarm.target.crash;

import org.jspecify.annotations.NullMarked;
