/**
 * The replicated, content-addressed blob store.
 *
 * <p>The leader copies blobs to a majority, collects receipts, and commits them with the command.
 * Two races are decided by the log, not by time:
 *
 * <ul>
 *   <li>A receipt names its issuer's start nonce. If the issuer restarts, possibly without the
 *       blob, then either the command commits before the new nonce, and the issuer fetches the blob
 *       before it opens, or the command is rejected.
 *   <li>A receipt names a collection epoch and pins the blob. The command is rejected, and the blob
 *       becomes collectable, at the same log position: two epochs later.
 * </ul>
 */
@NullMarked
package isofarm.replication.blob;

import org.jspecify.annotations.NullMarked;
