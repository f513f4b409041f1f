/** The exit code of a campaign, and its summaries for CI servers and tickets. */
@NullMarked
package isofarm.report.ci;

import org.jspecify.annotations.NullMarked;
