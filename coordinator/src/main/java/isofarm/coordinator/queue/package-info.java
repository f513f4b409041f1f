/**
 * Decides which job a slot gets ({@link isofarm.coordinator.queue.JobQueue}). A job's class says
 * which budget pays for it, and its urgency says who waits for it. The code is pure, and its
 * decisions are logged, so it can change between releases.
 *
 * <h2>Priorities</h2>
 *
 * <p>Each job belongs to one of four classes. While a campaign fuzzes, a class precedes fuzzing
 * only within its share of the measured core time. A job that a drain waits for may also use what
 * the other classes have left. The rest waits for the drain. A drain has no shares.
 *
 * <ul>
 *   <li>First case. Share: 25%; 50% until the campaign has a case. Jobs, in order: The replay of an
 *       introduced cause on the baseline. The first case of each cause, introduced causes first.
 *       Reductions, until a finding has a cause. A drain waits for them: yes.
 *   <li>Reduction. Share: 15%. Jobs, in order: The first reduction of each fingerprint key; replays
 *       of cases on the baseline and on earlier builds. A drain waits for them: yes.
 *   <li>Reduction. Jobs, in order: Retests of failing groups; further reductions. A drain waits for
 *       them: yes, unless a further reduction takes far longer than the others.
 *   <li>Reduction. Jobs, in order: Further cases of a cause. A drain waits for them: for one with a
 *       cycle, one without, a reliable one, a shorter one, and one of the anomaly in its title.
 *   <li>Background. Share: 5%. Jobs, in order: Retests without a control, such as those of fixed
 *       groups. A drain waits for them: yes.
 *   <li>Background. Jobs, in order: Further attempts at a finding without a result, each with twice
 *       the effort; further cases of a flaky variant. A drain waits for them: for four attempts at
 *       every finding that is no duplicate.
 *   <li>Background. Jobs, in order: The label of the finding behind a case. A drain waits for them:
 *       for one of each cause, as long as the campaign fuzzed, and at least 20 s.
 *   <li>Fuzzing. Share: the rest. Jobs, in order: Seeds, with the triage of their sightings. A
 *       drain waits for them: yes.
 * </ul>
 *
 * <p>A first case ends runs at once to get slots for its replays. While it runs, half of the slots,
 * and at least four, take no less urgent job on a finding, and slow reductions yield them. In a
 * drain, a reduction keeps that reservation for only a minute. The first reduction of a key ends a
 * run that is 10 s old. Other jobs wait for a free slot. A run that ends early keeps its result.
 *
 * <p>The first three attempts at a variant's case use different findings, and later ones continue
 * with one of them. The effort rises with each miss of the variant. A drain stops waiting for a
 * cause without a case only after those attempts, or once the cases of three of its findings have
 * got other causes.
 *
 * <h2>Sharing a farm</h2>
 *
 * <p>Concurrent campaigns get slots in proportion to their {@code priority}, which is 1 unless the
 * campaign file or {@code submit --priority N} sets it. A night with priority 50 keeps half of the
 * farm beside 50 pull requests. Slots that a campaign cannot use go to the others.
 *
 * <p>A new campaign gets its share within seconds, by ending the oldest runs of the others. No job
 * ends a run of a campaign with {@code seeds}. Otherwise a slot keeps its build until the shares
 * differ by 5%. Campaigns whose shares are below one slot take turns.
 *
 * <h2>Faults</h2>
 *
 * <ul>
 *   <li>When a worker's heartbeat is a few seconds late, a second worker starts its jobs from their
 *       checkpoints, and the first result counts. Its seeds are reassigned after the lease timeout.
 *   <li>After five lost workers without a new checkpoint, a shrink waits 10 s for its next lease.
 *       Each further loss doubles that delay. Errors and stalled attempts delay it in the same way.
 *       A drain waits for ten of them, unless the finding's cause has a case.
 *   <li>{@code max_instances} counts the slots of all workers with the same host name. A lost
 *       worker's slots count until the lease timeout, because its instances may still run. A slot
 *       of an ended campaign counts until it has stopped its instances.
 *   <li>While another worker may succeed, one worker's failures use at most one of a job's
 *       attempts.
 *   <li>A free slot stays idle while a campaign that holds fewer cores collects the slots for a job
 *       with more {@code cores}.
 * </ul>
 */
@NullMarked
package isofarm.coordinator.queue;

import org.jspecify.annotations.NullMarked;
