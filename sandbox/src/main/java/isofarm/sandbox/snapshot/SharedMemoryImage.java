package isofarm.sandbox.snapshot;

import isofarm.sandbox.linux.Memory;
import java.io.IOException;
import java.util.BitSet;

/** The content of a shared mapping whose object has no name. */
final class SharedMemoryImage {
  /** Zero runs of this length are punched out again, and shorter ones are written. */
  private static final int BLOCK_SIZE = 1 << 16;

  private final long size;
  private final long copyAddress;
  private final BitSet dataPages = new BitSet();

  /** Reads only the blocks with one of {@code residentPages}, because a read allocates a page. */
  SharedMemoryImage(PageStore store, Memory memory, long address, long size, BitSet residentPages) {
    this.size = size;
    copyAddress = store.allocateZeros(size);
    int blockPageCount = BLOCK_SIZE / PageStore.PAGE_SIZE;
    for (int page = residentPages.nextSetBit(0);
        page >= 0;
        page = residentPages.nextSetBit(page + blockPageCount)) {
      page -= page % blockPageCount;
      long offset = (long) page * PageStore.PAGE_SIZE;
      int length = (int) Math.min(BLOCK_SIZE, size - offset);
      memory.copyBytes(address + offset, store.bufferAddress, length, false);
      if (store.storeBuffer(copyAddress + offset, length)) {
        dataPages.set(page, PageStore.countPages(offset + length));
      }
    }
  }

  /** Writes the blocks that are not zero to the mapping at {@code address}. */
  void writeData(Memory memory, long address) throws IOException {
    PageStore.visitRanges(
        dataPages,
        size,
        1 << 30,
        (offset, length) ->
            memory.copyBytes(address + offset, copyAddress + offset, (int) length, true));
  }

  /** Passes the other ranges to {@code action}. */
  void visitHoles(PageStore.RangeAction action) throws IOException {
    BitSet holes = (BitSet) dataPages.clone();
    holes.flip(0, PageStore.countPages(size));
    PageStore.visitRanges(holes, size, Long.MAX_VALUE, action);
  }
}
