/**
 * Decides small parts of a history exactly, where several writes explain a read and so no edge
 * follows from it. A valid history stays valid if reads are removed, and then writes that cannot
 * have contributed to a remaining read. An invalid part of that form therefore proves an anomaly.
 *
 * <p>Several writes may explain a read, such as a nil read of a key that is also deleted, and a
 * blind delete may have found any row. The checker then takes the 8 nearest conflicting
 * transactions and every write that can have contributed to their reads, and searches all orders of
 * their snapshots and commits. If none is valid, the proof lists a minimal set of those operations.
 * A history of up to 8 transactions is also searched as a whole.
 *
 * <p>A finding whose proof needs this search or a forced order keeps every step that was checked.
 */
@NullMarked
package isofarm.checker.exact;

import org.jspecify.annotations.NullMarked;
