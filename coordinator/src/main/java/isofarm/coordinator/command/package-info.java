/**
 * The commands of the replicated log. They are a stored format, and they refer to schedules and
 * histories by blob hash only. Every command is idempotent.
 */
@NullMarked
package isofarm.coordinator.command;

import org.jspecify.annotations.NullMarked;
