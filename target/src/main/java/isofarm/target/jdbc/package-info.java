/** Starts {@code protocol: jdbc} targets, which are then served like any RESP target. */
@NullMarked
package isofarm.target.jdbc;

import org.jspecify.annotations.NullMarked;
