/**
 * The coordinator's deterministic state machine. It does no I/O and reads no clock.
 *
 * <p>{@link isofarm.coordinator.state.StateMachine} is the entry point. The classes marked {@code
 * Stored} are the data, and their fields are the snapshot format. The {@code Rules} classes apply
 * commands: they validate, then record, and iterate only over ordered collections.
 *
 * <p>The {@code Policy} classes and {@code Backlog} only read the state. The leader runs them and
 * logs their decisions. No rule depends on them, so a change of policy cannot alter what a log
 * means.
 */
@NullMarked
package isofarm.coordinator.state;

import org.jspecify.annotations.NullMarked;
