/**
 * The search for thread races in the sandbox. A thread is suspended at a location that has had few
 * preemptions, and conflicting statements run until it resumes. {@link
 * isofarm.search.preempt.ScenarioSource} does so in short scenarios of its own, and {@link
 * isofarm.search.preempt.PreemptionSource} in the ordinary rounds.
 *
 * <p>A <em>preemption</em> suspends one thread at a <em>location</em>, which is an instruction
 * together with its call stack. The candidates are atomic instructions, system calls and plain
 * accesses to shared memory. Some runs start by sampling those accesses for races. The others draw
 * a few of the racing ones for each step. A JVM offers its monitors, concurrent calls and fields. A
 * program built with Go before 1.18 offers only its system calls.
 *
 * <p>The search prefers the locations that have had the fewest preemptions, in this run and in the
 * whole campaign. Most runs consist of short <em>scenarios</em> on new keys. Each has two
 * conflicting transactions, and suspends one of them, perhaps in a rollback or after a lock wait,
 * or a background thread. Meanwhile other sessions update, delete and read those keys, and
 * maintenance tasks, commits of long values and sleeps start the target's background work. Up to
 * three threads are suspended at once, and the campaign's {@code kill} and {@code power-loss}
 * faults can strike meanwhile. The other runs, and all runs on several nodes, suspend threads in
 * the ordinary rounds.
 *
 * <p>A thread stays suspended for at most 1.25 s of virtual time, or an eighth of {@code
 * statement_timeout}. With several nodes the limit is 50 ms, so that leases hold. A statement that
 * waits for a suspended thread is no hang.
 *
 * <p>After a suspension of over 100 ms, an exit may be a watchdog's and an error a timeout's. Such
 * an exit is a crash if it has a memory fault. Otherwise {@link
 * isofarm.execution.replay.DelayControl} decides. A target that fails because it sees the
 * breakpoints in its own code is tested natively.
 *
 * <h2>Time</h2>
 *
 * <p>Preemption runs get 30% of the fuzzing slots' time, or 15% with faults. On a single node
 * without faults, they get 50% while no bug is known. Once a race is known, and at the start on a
 * single node, they get 70%, or 50% with faults. Without faults, the first cause that needs no
 * preemption ends that start. A single-threaded target gets 1%, and without the sandbox 15% of the
 * runs race. {@code race_share} in the campaign file sets a fixed share.
 */
@NullMarked
package isofarm.search.preempt;

import org.jspecify.annotations.NullMarked;
