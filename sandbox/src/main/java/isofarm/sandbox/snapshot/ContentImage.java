package isofarm.sandbox.snapshot;

import static isofarm.sandbox.linux.OpenFlags.O_CLOEXEC;
import static isofarm.sandbox.linux.OpenFlags.O_RDWR;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.FALLOCATE;
import static isofarm.sandbox.linux.Syscall.FTRUNCATE;
import static isofarm.sandbox.linux.Syscall.LSEEK;
import static isofarm.sandbox.linux.Syscall.PREAD64;
import static isofarm.sandbox.linux.Syscall.PWRITE64;

import com.sun.jna.Native;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Syscall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;

/** The size, the bytes and the holes of a regular file. */
final class ContentImage {
  private static final int SEEK_DATA = 3;
  private static final int SEEK_HOLE = 4;
  private static final int SEEK_END = 2;
  private static final int PUNCH_HOLE_AND_KEEP_SIZE = 3;

  private final PageStore store;
  private final long size;
  private final long address;
  private final BitSet dataPages;

  ContentImage(PageStore store, Path file) throws IOException {
    this.store = store;
    int descriptor = openFile(file, 0);
    try {
      size = Libc.requireCall(LSEEK, descriptor, 0, SEEK_END, 0);
      address = store.allocateZeros(size);
      dataPages = findDataPages(descriptor);
      PageStore.visitRanges(
          dataPages,
          size,
          PageStore.CHUNK_SIZE,
          (offset, length) -> {
            transferBytes(PREAD64, descriptor, store.bufferAddress, offset, length);
            store.storeBuffer(address + offset, length);
          });
    } finally {
      Libc.callKernel(CLOSE, descriptor, 0, 0, 0);
    }
  }

  static int openFile(Path file, int flags) throws IOException {
    int descriptor = Libc.open(file.toString(), flags | O_CLOEXEC);
    if (descriptor < 0) {
      throw new IOException("cannot open " + file + ": " + Libc.strerror(Native.getLastError()));
    }
    return descriptor;
  }

  private static BitSet findDataPages(int descriptor) throws IOException {
    BitSet pages = new BitSet();
    for (long start = Libc.callKernel(LSEEK, descriptor, 0, SEEK_DATA, 0); start >= 0; ) {
      long end = Libc.requireCall(LSEEK, descriptor, start, SEEK_HOLE, 0);
      pages.set((int) (start / PageStore.PAGE_SIZE), PageStore.countPages(end));
      start = Libc.callKernel(LSEEK, descriptor, end, SEEK_DATA, 0);
    }
    return pages;
  }

  private static void transferBytes(
      Syscall call, int descriptor, long address, long offset, long length) throws IOException {
    if (Libc.requireCall(call, descriptor, address, length, offset) != length) {
      throw new IOException(call + " transferred fewer than " + length + " bytes");
    }
  }

  /** Writes only what differs, so that an equal file keeps its change time. */
  void restoreContent(Path file) throws IOException {
    int descriptor = openFile(file, O_RDWR);
    try {
      if (Libc.requireCall(LSEEK, descriptor, 0, SEEK_END, 0) != size) {
        Libc.requireCall(FTRUNCATE, descriptor, size, 0, 0);
      }
      BitSet currentPages = findDataPages(descriptor);
      BitSet addedPages = (BitSet) currentPages.clone();
      addedPages.andNot(dataPages);
      PageStore.visitRanges(
          addedPages,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          (offset, length) ->
              Libc.requireCall(FALLOCATE, descriptor, PUNCH_HOLE_AND_KEEP_SIZE, offset, length));
      PageStore.visitRanges(
          dataPages,
          size,
          PageStore.CHUNK_SIZE,
          (offset, length) -> {
            transferBytes(PREAD64, descriptor, store.bufferAddress, offset, length);
            boolean hasHole =
                currentPages.nextClearBit((int) (offset / PageStore.PAGE_SIZE))
                    < PageStore.countPages(offset + length);
            if (hasHole || Libc.memcmp(store.bufferAddress, address + offset, length) != 0) {
              transferBytes(PWRITE64, descriptor, address + offset, offset, length);
            }
          });
    } finally {
      Libc.callKernel(CLOSE, descriptor, 0, 0, 0);
    }
  }
}
