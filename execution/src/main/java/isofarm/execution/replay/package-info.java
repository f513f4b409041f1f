/**
 * Replays stored schedules, tolerating divergence.
 *
 * <p>A replay opens its connections and then follows the stored steps. It reports the first step
 * whose reply or blocking differs, comparing errors by their first word, and goes on. The same
 * rules make shrunk schedules runnable:
 *
 * <ul>
 *   <li>a step's session is still blocked: its steps wait, in order, while other sessions go on.
 *   <li>only blocked sessions have steps left: idle transactions are rolled back in session order.
 *   <li>a statement fails: the rest of its transaction is skipped; {@code ROLLBACK} follows {@code
 *       -ERR}.
 *   <li>in a schedule of 140 steps or more, an uninterrupted transaction that only writes is
 *       aborted: it runs again, up to three times.
 *   <li>a statement that was aborted or disconnected succeeds: {@code ROLLBACK} follows at once, so
 *       that its locks go at the recorded step.
 *   <li>{@code BEGIN} finds a transaction open: {@code ROLLBACK} comes first.
 *   <li>a connection is lost: the session's later transactions use a new session number, and repeat
 *       {@code YIELDS ON}.
 *   <li>{@code RESUME} finds no paused statement: it is dropped.
 *   <li>a statement pauses and no {@code RESUME} follows: {@code RESUME} is added until it
 *       finishes.
 * </ul>
 *
 * <p>Repairs are recorded as ordinary steps. The result therefore needs no repair itself: a plain
 * RESP client can send it in order and wait for each reply that is not marked {@code blocked}.
 *
 * <h2>Failures that only the sandbox has</h2>
 *
 * <p>A target may need a refused feature, or depend on another difference such as the environment.
 * Before it reports a sandboxed crash, hang or error reply, isofarm therefore runs
 * <em>controls</em>. A control replays the statements, kills, pauses and partitions twice in a row,
 * without preemptions, disk faults, clock faults and long sleeps. The failure is reported if one of
 * these holds:
 *
 * <ul>
 *   <li>A native control fails too.
 *   <li>A sandboxed control passes, so the failure needs a particular timing. That control must
 *       also have survived each feature that the run was first refused after its start.
 * </ul>
 *
 * <p>If three controls of each kind show neither, the failure is not reported, and the campaign
 * exits with code 3 unless it finds another. The message names the failure and the refused
 * features; set {@code execution: native} if one of them is the cause. With {@code execution:
 * auto}, the campaign continues natively by itself, and can pass, if every sandboxed control failed
 * and the run was first refused a feature after its start. A replay that fails where its recording
 * did not is checked in the same way. An isolation anomaly needs no control.
 */
@NullMarked
package isofarm.execution.replay;

import org.jspecify.annotations.NullMarked;
