/**
 * The multi-version engines: snapshot isolation with first-committer-wins, and serializable
 * snapshot isolation (Cahill et al., 2008) certified at commit. Writes are buffered. A commit locks
 * its rows, takes the commit latch, validates, installs its versions and then publishes its
 * timestamp.
 */
@NullMarked
package isofarm.standin.mvcc;

import org.jspecify.annotations.NullMarked;
