/**
 * Turns a campaign's results into an exit code and a set of files. {@link
 * isofarm.report.ReportFiles} lists the files once; {@link isofarm.report.ReportWriter} stores them
 * in a directory and {@link isofarm.report.Dashboard} serves them.
 */
@NullMarked
package isofarm.report;

import org.jspecify.annotations.NullMarked;
