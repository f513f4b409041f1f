/**
 * The coordinator's HTTP protocol: wire records in the subpackages, and {@link
 * isofarm.api.CoordinatorClient}. docs/http-api.md describes the routes.
 *
 * <p><b>Liveness.</b> A worker process has a random incarnation id and K slots. Its heartbeats list
 * every task that it holds, from the lease reply until the result is acknowledged. A lease ends
 * when its worker is silent for the lease timeout, when heartbeats omit it (its reply was lost), or
 * when its progress counter stops increasing. The result of an ended lease is fenced.
 *
 * <p><b>From sighting to case.</b> A worker offers the fingerprints of a fuzz task's sightings and
 * uploads those that are admitted. A reduce task gives each finding its cause, and a publish task
 * makes one finding of each cause a case. Such a task can add replay jobs for other slots. Findings
 * and checkpoints are verified, and are accepted from any worker.
 *
 * <p><b>Outages.</b> A worker without a coordinator fuzzes seeds of its own and spools. Their
 * results are counted once by incarnation id and sequence number, apart from leased seeds.
 *
 * <p>Every request is idempotent, so the client retries any of them on any replica.
 */
@NullMarked
package isofarm.api;

import org.jspecify.annotations.NullMarked;
