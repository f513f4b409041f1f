/** Serves one etcd member over the target protocol, through the member's JSON gateway. */
@NullMarked
package isofarm.etcd;

import org.jspecify.annotations.NullMarked;
