/** Forms of a case that run without isofarm. */
@NullMarked
package isofarm.report.export;

import org.jspecify.annotations.NullMarked;
