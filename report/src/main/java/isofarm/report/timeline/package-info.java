/** The layout of a schedule with one column per session, shared by the terminal and HTML. */
@NullMarked
package isofarm.report.timeline;

import org.jspecify.annotations.NullMarked;
