/** The terminal forms of cases, campaigns and the cluster status. */
@NullMarked
package isofarm.report.text;

import org.jspecify.annotations.NullMarked;
