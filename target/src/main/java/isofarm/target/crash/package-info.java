/**
 * Recognizes the reports of sanitizers, panics and stack traces in a target's output, and reduces
 * each to a message and its top frames (journal/crash-reports.md). It performs no I/O.
 *
 * <p>When a process exits, isofarm also looks for a Go or Rust panic, a Java stack trace, a failed
 * C or C++ assertion, an uncaught C++ exception, or the stack trace of a signal handler. The
 * failure is named after the report's message and its innermost function outside the standard
 * library, and is grouped by them.
 *
 * <p>To get those stack traces, isofarm sets {@code RUST_BACKTRACE=1} unless you set it, and adds
 * {@code print_stacktrace=1} to {@code UBSAN_OPTIONS}. It overrides a {@code log_path} in the
 * sanitizers' variables and in {@code GORACE}; the case's log has the report.
 */
@NullMarked
package isofarm.target.crash;

import org.jspecify.annotations.NullMarked;
