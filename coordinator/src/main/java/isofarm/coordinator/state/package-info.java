/**
 * The coordinator's deterministic state machine. It does no I/O and reads no clock.
 *
 * <p>{@link isofarm.coordinator.state.StateMachine} is the entry point. The classes marked {@code
 * Stored} are the data, and their fields are the snapshot format. The remaining classes hold the
 * rules for one topic each, as static functions of the {@code FarmState}. A rule validates before
 * it mutates, and iterates only over ordered collections.
 */
@NullMarked
package isofarm.coordinator.state;

import org.jspecify.annotations.NullMarked;
