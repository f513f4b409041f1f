package isofarm.sandbox.snapshot;

import static isofarm.sandbox.linux.Syscall.MUNMAP;

import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.linux.Libc;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The native memory that holds one snapshot's copies of files and shared mappings. */
final class PageStore {
  static final int PAGE_SIZE = 4096;

  /** The most bytes that one call of a {@link RangeAction} covers. */
  static final int CHUNK_SIZE = 1 << 18;

  private static final long MAX_COPY_SIZE = 1L << 40;

  /** Receives a range of bytes. */
  interface RangeAction {
    void acceptRange(long offset, long length) throws IOException;
  }

  private final Map<Long, Long> sizesByAddress = new HashMap<>();
  private final long zeroAddress = allocateZeros(CHUNK_SIZE);

  /** Scratch memory of {@link #CHUNK_SIZE} bytes. */
  final long bufferAddress = allocateZeros(CHUNK_SIZE);

  private long byteCount;

  /**
   * Returns the address of {@code size} zero bytes, which occupy no memory until they are written.
   */
  long allocateZeros(long size) {
    long address =
        size > MAX_COPY_SIZE
            ? -1
            : Libc.mmap(0, size + 1, 3, 0x4022 /* private, anonymous, no reserve */, -1, 0);
    if (address == -1) {
      throw new SnapshotException("cannot allocate " + size + " bytes for a copy");
    }
    sizesByAddress.put(address, size + 1);
    return address;
  }

  /**
   * Copies {@code length} bytes of the scratch memory to {@code address}, unless all are zero.
   * Returns whether it did.
   */
  boolean storeBuffer(long address, long length) {
    boolean hasData = Libc.memcmp(bufferAddress, zeroAddress, length) != 0;
    if (hasData) {
      Libc.memcpy(address, bufferAddress, length);
      byteCount += length;
    }
    return hasData;
  }

  /**
   * Passes the runs of {@code pages} to {@code action}, cut at {@code size} and into at most {@code
   * maxLength} bytes.
   */
  static void visitRanges(BitSet pages, long size, long maxLength, RangeAction action)
      throws IOException {
    for (int start = pages.nextSetBit(0); start >= 0; ) {
      int end = pages.nextClearBit(start);
      long endOffset = Math.min(size, (long) end * PAGE_SIZE);
      for (long offset = (long) start * PAGE_SIZE;
          offset < endOffset;
          offset += Math.min(maxLength, endOffset - offset)) {
        action.acceptRange(offset, Math.min(maxLength, endOffset - offset));
      }
      start = pages.nextSetBit(end);
    }
  }

  static int countPages(long size) {
    return (int) ((size + PAGE_SIZE - 1) / PAGE_SIZE);
  }

  long getByteCount() {
    return byteCount;
  }

  void releasePages() {
    sizesByAddress.forEach((address, size) -> Libc.callKernel(MUNMAP, address, size, 0, 0));
    sizesByAddress.clear();
  }
}
