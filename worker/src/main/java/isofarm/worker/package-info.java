/**
 * A worker process. Each {@link isofarm.worker.Slot} leases one task at a time and runs it on its
 * own target instances. One thread sends heartbeats, and another flushes the {@link
 * isofarm.worker.outbox.Outbox}.
 *
 * <p>{@link isofarm.worker.Worker} only repeats these three steps on threads. A simulation calls
 * them in a seeded order, with its own {@link isofarm.worker.WorkerEnvironment}.
 *
 * <h2>During a coordinator outage</h2>
 *
 * <p>After 5 seconds without a leader, or about 35 if the replicas are silent, each slot goes on
 * with random seeds and the parameters of its last leased seed, for at most the campaign's {@code
 * duration}. The sample is synced to the spool, where it survives a restart of the worker, and is
 * offered when a leader is back. The results of these seeds wait in {@code spool-results/}, also
 * across a restart, and are counted once, as offline seeds. Such a run ends when a leader is back.
 * Shrinks go on too, and save their best checkpoint afterwards.
 *
 * <p>Findings also wait in the spool while the replicas' disks are full. The results of their seeds
 * wait with them, so a campaign that ends first does not pass.
 *
 * <p>A spooled finding is deleted only once the coordinator has stored it or sampled it out. One
 * that is refused or unreadable moves to {@code spool/quarantine}, and counts as lost unless
 * another finding of its key is stored. The findings of a campaign that the cluster lacks stay in
 * the spool, in case a backup is restored; they delay no drain and do not pause fuzzing.
 */
@NullMarked
package isofarm.worker;

import org.jspecify.annotations.NullMarked;
