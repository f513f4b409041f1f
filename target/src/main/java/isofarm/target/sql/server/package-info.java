/** Initializes a template data directory once, and starts each SQL server on a copy of it. */
@NullMarked
package isofarm.target.sql.server;

import org.jspecify.annotations.NullMarked;
