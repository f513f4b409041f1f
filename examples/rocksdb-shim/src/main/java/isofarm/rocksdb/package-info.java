/**
 * A shim that serves RocksDB over the target protocol, and the worked example of
 * docs/connecting.md.
 *
 * <p>{@link isofarm.rocksdb.ShimServer} starts one thread for each connection. {@code Session} maps
 * requests to calls on a {@code Store}, which is a TransactionDB or an OptimisticTransactionDB, and
 * {@code LockWaits} answers {@code WAITS}. Only {@code RespSocket} knows the framing.
 */
@NullMarked
package isofarm.rocksdb;

import org.jspecify.annotations.NullMarked;
