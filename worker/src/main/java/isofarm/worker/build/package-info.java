/** The builds that a worker has fetched, and each slot's instances of them. */
@NullMarked
package isofarm.worker.build;

import org.jspecify.annotations.NullMarked;
