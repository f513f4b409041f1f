package isofarm.transfer;

/** The result of a download, and the bytes that it has received from each kind of source. */
public record TransferTotals(ChunkIndex index, long replicaByteCount, long peerByteCount) {}
