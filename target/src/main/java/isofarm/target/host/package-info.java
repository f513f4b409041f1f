/** The clock and the sockets of the host, which native and attached targets share with isofarm. */
@NullMarked
package isofarm.target.host;

import org.jspecify.annotations.NullMarked;
