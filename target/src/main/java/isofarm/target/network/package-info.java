/** The proxies through which the nodes of an instance reach each other, and their faults. */
@NullMarked
package isofarm.target.network;

import org.jspecify.annotations.NullMarked;
