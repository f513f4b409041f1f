/**
 * The HTTP server: authentication, admission limits, routes, metrics and the dashboard.
 *
 * <p>Requests have these limits:
 *
 * <ul>
 *   <li>Heartbeat, offer or admin body: 1 MiB.
 *   <li>Any other JSON body: 256 MiB.
 *   <li>Decompressed finding: an eighth of the coordinator's heap, and 1 GiB; 500,000 operations on
 *       the stand-in are 65 to 140 MB.
 *   <li>Decoded findings, schedules and bodies of all requests: half of the heap; 413 if one
 *       request needs more, otherwise 429.
 *   <li>Dashboard form without a triage login: 32 KiB.
 *   <li>Nesting of a finding's {@code parameters}: 32 levels.
 *   <li>Names, ids and keys: well-formed Unicode; an unpaired surrogate gives 400.
 *   <li>Bundle: 8 GiB.
 *   <li>Concurrent uploads of findings and checkpoints: 48, of 128 MiB in all.
 *   <li>Concurrent results and replays above 64 KiB, and exchanges above 256 KiB: 48, of 128 MiB in
 *       all.
 *   <li>Concurrent reads; schedule downloads; bundle downloads; pages: 32; 16; 16; 48.
 *   <li>Concurrent chunk downloads: 16, or 4 on the leader.
 * </ul>
 *
 * <p>Heartbeats and small lease requests have no admission limit.
 */
@NullMarked
package isofarm.coordinator.http;

import org.jspecify.annotations.NullMarked;
