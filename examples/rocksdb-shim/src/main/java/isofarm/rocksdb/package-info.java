/** Serves RocksDB's TransactionDB or OptimisticTransactionDB through the shim library. */
@NullMarked
package isofarm.rocksdb;

import org.jspecify.annotations.NullMarked;
