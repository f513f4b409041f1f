/**
 * Saves an instance and returns to that state any number of times. A restored instance has the
 * trace of one that was never saved. journal/sandbox-snapshots.md has the reasons and the limits.
 *
 * <p>Private memory and signal handlers stay in a <i>template</i>, a stopped fork of each process,
 * and a restore forks that again. Each class named {@code Image} saves one kind of state that a
 * fork shares or omits. State that no image can save causes a {@link
 * isofarm.sandbox.error.SnapshotException}.
 */
@NullMarked
package isofarm.sandbox.snapshot;

import org.jspecify.annotations.NullMarked;
