/**
 * Generates the blocks of race runs. Does no I/O.
 *
 * <p>The sandbox runs one thread at a time, so it never shows weak memory ordering. A few runs are
 * therefore native and have two cores:
 *
 * <ul>
 *   <li>A <em>stress run</em> sends short transactions on one or two keys from six sessions, as
 *       fast as each gets its replies.
 *   <li>A <em>block run</em> repeats short blocks on new keys. Each repetition releases conflicting
 *       statements together, or suspends the target's thread at a random microsecond by {@code
 *       ptrace}.
 * </ul>
 *
 * <p>A worker, unlike {@code isofarm shrink}, converts their sightings to preemptions where it can.
 * Otherwise the case of a block run is one block, repeated often enough to fail reliably, and the
 * finding of a stress run is reported with its history.
 *
 * <p>Where the sandbox is unavailable, block runs replace the preemption runs, mostly on one core.
 * Without {@code ptrace} or x86-64 they hit races less often, as {@code doctor}, {@code fuzz} and
 * the report say, and a case that used {@code ptrace} cannot be shown absent.
 */
package isofarm.search.race;
