/**
 * The coordinator's HTTP protocol: wire records in the subpackages, and {@link
 * isofarm.api.CoordinatorClient}. docs/http-api.md describes the routes.
 *
 * <p><b>Liveness.</b> A worker process has a random incarnation id and K slots. It sends one
 * heartbeat per interval that lists every task and trial it holds, from the lease reply until the
 * result is acknowledged. A lease ends when its worker is silent for the lease timeout, when
 * heartbeats omit it (its reply was lost), or when its progress counter stops increasing.
 *
 * <p><b>Tasks.</b> A slot leases one task at a time: fuzz a seed, shrink a finding, confirm a long
 * finding, or retest a case. The lease request can carry the result of the previous task. Only the
 * current lease's result is recorded; any other is fenced.
 *
 * <p><b>Findings.</b> A slot offers the shapes of its sightings and uploads those that the
 * coordinator requests. It reports the seed's result only after every offer is settled as uploaded
 * or duplicate. Findings and checkpoints are verified, and are accepted from any worker.
 *
 * <p><b>Outages.</b> A worker without a coordinator fuzzes seeds of its own and spools. Their
 * results are counted once by incarnation id and sequence number, apart from leased seeds.
 *
 * <p><b>Trials.</b> A shrinking slot can post replays for other slots. Trials are soft state of the
 * leader: one that is reported lost is posted again.
 *
 * <p>Every request is idempotent, so the client retries any of them on any replica.
 */
@NullMarked
package isofarm.api;

import org.jspecify.annotations.NullMarked;
