/** Delivers findings and results, and keeps them through coordinator outages. */
@NullMarked
package isofarm.worker.outbox;

import org.jspecify.annotations.NullMarked;
