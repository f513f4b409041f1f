/** The SQL text, the wait probe and the error codes of each database. */
@NullMarked
package isofarm.target.sql.dialect;

import org.jspecify.annotations.NullMarked;
