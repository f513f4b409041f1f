/**
 * Examines a target before a campaign: scripted checks against the target protocol, then
 * measurements of start time, statement rate and replay drift.
 */
@NullMarked
package isofarm.execution.doctor;

import org.jspecify.annotations.NullMarked;
