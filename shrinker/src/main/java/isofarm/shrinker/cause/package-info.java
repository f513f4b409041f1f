/**
 * Finds what a failure needs, so that the findings of one bug share a group.
 *
 * <ol>
 *   <li>{@code PhenomenonDetector} lists the events of the counterexample that some concurrency
 *       control protocol prevents, and {@code BuildProbes} discards those that this build also
 *       shows on plain schedules. The earliest that remains is the point at which the build left
 *       its own rules.
 *   <li>{@code Analysis} removes and replaces steps while that phenomenon occurs. The steps that
 *       only made the anomaly provable disappear, and with them its name and its cycle length. Each
 *       {@code WorkloadFeature} whose removal is rejected is a trigger condition.
 *   <li>{@code ScheduleRewrites} tests whether the same trigger also gives a more basic phenomenon.
 *   <li>{@code CauseFormatter} builds the key from the phenomenon and the most significant
 *       conditions.
 * </ol>
 *
 * <p>A crash, a hang, an error reply or an anomaly without such a phenomenon is minimized as it is.
 *
 * <h2>The symptom</h2>
 *
 * <p>A <em>phenomenon</em> is an event on one key, such as a write that does not wait for a reader.
 * It needs no later reads as witnesses, so one phenomenon underlies anomalies of many names and
 * cycles of many lengths. Short probes show which phenomena the build permits on plain reads and
 * writes. The symptom is the earliest one that the model forbids, or that the build usually
 * prevents. In a finding with faults, one that needs them is preferred, and in any other, one on a
 * key that the proof cites.
 *
 * <ul>
 *   <li>missed write lock, missed read lock: a statement does not wait for an open writer, or
 *       reader, of its key.
 *   <li>lost update: two concurrent transactions write one key and both commit.
 *   <li>missed read conflict: a transaction commits although a key that it read was overwritten.
 *   <li>dirty read, corrupt read: a read returns an uncommitted value, or one that was not written.
 *   <li>stale read, missed own write: a read misses a committed write, or one of its own
 *       transaction.
 *   <li>lost commit: a stale read whose write is still missing after a later commit and a quiet
 *       period. If the case does not show that, a longer replay has, on the writer's node and the
 *       reader's.
 *   <li>read skew: a read returns a write from after its snapshot, or a part of one commit.
 *   <li>write skew, read-only anomaly and other cycles: none of the above, but no serial order
 *       exists.
 * </ul>
 *
 * <p>Corrupted data shows in many ways. If a new reader would have seen it earlier in the schedule,
 * that first incorrect read is the symptom, unless it has no condition or the finding needs a scan.
 * An earlier version of the key is a condition only for a finding that reads a value. A crash, a
 * hang or an error reply is its own symptom.
 *
 * <h2>Trigger conditions</h2>
 *
 * <p>Steps are removed and replaced while the symptom still occurs: scans and locking reads by
 * {@code GET}, appends and deletes by {@code PUT}, waits, pauses and races by a plain order, aborts
 * by commits, and sleeps or filler by {@code MAINTAIN}. A fault is removed, weakened, or ended
 * before the read. Each feature whose removal loses the symptom is a condition. The removal of each
 * fault is tried again on the final schedule.
 *
 * <p>An edit is also rejected if it seems to reach another bug: if a schedule that always failed
 * now fails only at times, or if a wait or a pause that the finding needed has become unnecessary.
 * With a baseline, the edited schedule must still pass there.
 *
 * <p>The description lists all conditions. Groups are separated by the faults, and by the highest
 * other rank:
 *
 * <ul>
 *   <li>fault. Conditions: a kill, a paused node or a partition, a second fault, a read during the
 *       fault. Separate groups: all.
 *   <li>state. Conditions: a preemption, a race, a pause point, a reused session, a large
 *       transaction, a deadlock, a lock wait, many operations, a special value. Separate groups:
 *       the first.
 *   <li>event. Conditions: a task, a sleep, a disconnect, an abort, a delete, a scan, a locking
 *       read, an append, a transaction mode, an access path, long keys. Separate groups: all.
 *   <li>context. Conditions: a further transaction, an earlier version, a further read or write.
 *       Separate groups: the first, and whether the failure is intermittent.
 *   <li>detail. Conditions: a SQL statement such as {@code MERGE}, particular keys, a used process.
 *       Separate groups: none.
 * </ul>
 *
 * <p>A symptom that does not survive a renaming of the values has no other condition. Native races
 * are separated by their task, or else by their two statements, whatever the anomaly. Hangs, and
 * crashes without a report, are separated by their faults or else their first condition, and error
 * replies by their text. With faults, a scan or an append outside the symptom separates no groups.
 * Beside a kill or a fault of the disk, neither does time or volume.
 *
 * <p>A preemption is named by its function only if, under several seeds, the schedule fails with
 * it, and passes both without it and with a suspension at the start of the same step. Faults that
 * have ended before it then separate only variants. A failure without such a preemption is grouped
 * by its faults, or else with all others that need chance.
 *
 * <p>A group has a <em>variant</em> for each exact symptom and set of conditions, for each verb
 * that showed it, and for each position of its commit among the faults. Variants get cases of their
 * own, because they can be different bugs.
 *
 * <h2>Crashes</h2>
 *
 * <p>If the target printed a report, its message and its innermost function decide the group,
 * whatever the addresses, values, line numbers and conditions. A function such as {@code
 * assertTrue} is named together with its caller, and a data race by the functions of both accesses.
 * Each further caller is a variant, with a case of its own.
 *
 * <p>A process that dies without a report, as a C program does at a segmentation fault, is grouped
 * by its conditions alone.
 *
 * <p>Races are grouped by the innermost function whose call contains the whole window in which a
 * suspension causes the failure. Library frames, lock wrappers and closures do not count. A window
 * that extends into a thread for which the statement waits is named in the statement's own thread.
 */
@NullMarked
package isofarm.shrinker.cause;

import org.jspecify.annotations.NullMarked;
