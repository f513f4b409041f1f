/** The state of the cluster's replicas and workers. */
@NullMarked
package isofarm.api.status;

import org.jspecify.annotations.NullMarked;
