/** The table that SQL adapters and SQL exports share. */
@NullMarked
package isofarm.config.sql;

import org.jspecify.annotations.NullMarked;
