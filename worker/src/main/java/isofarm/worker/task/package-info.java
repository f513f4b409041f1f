/** Runs each kind of task on the instances of a slot. */
@NullMarked
package isofarm.worker.task;

import org.jspecify.annotations.NullMarked;
