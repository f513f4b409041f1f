package isofarm.sandbox.preempt;

import isofarm.sandbox.binary.Binary;
import isofarm.sandbox.binary.Site;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Tracee;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;

/**
 * A binary in one process, and its breakpoints. Most stay until a thread hits one in their page
 * while no preemption is armed. So arming and disarming cost only as much as the executed pages.
 */
final class CodeMapping {
  private static final int PAGE_SIZE = 4096;
  private static final byte INT3 = (byte) Tracee.INT3_OPCODE;

  /** The bytes around a site that must equal the binary's before a breakpoint is written. */
  private static final int COMPARED_SIZE = 32;

  /** The bytes that a jump of {@code Redirection} or of the target's own patch replaces. */
  private static final int MAX_DIFFERENCE_COUNT = 5;

  final Binary binary;

  /** The distance from link-time addresses to those of the process. */
  final long bias;

  /** The indexes of the sites with a breakpoint. A forked process has inherited others. */
  private final Map<Site.Type, BitSet> insertedSites = new EnumMap<>(Site.Type.class);

  CodeMapping(Binary binary, long bias) {
    this.binary = binary;
    this.bias = bias;
  }

  boolean containsAddress(long guestAddress) {
    long offset = guestAddress - bias - binary.codeAddress;
    return offset >= 0 && offset < binary.codeSize;
  }

  private BitSet getInsertedSites(Site.Type type) {
    return insertedSites.computeIfAbsent(type, unused -> new BitSet());
  }

  /**
   * Gives each of {@code neededSites} a breakpoint, with one write for each page.
   *
   * @param removesOthers whether the other sites of {@code type} lose theirs
   */
  void updateBreakpoints(
      GuestThread thread, Site.Type type, BitSet neededSites, boolean removesOthers) {
    BitSet inserted = getInsertedSites(type);
    BitSet changed = (BitSet) neededSites.clone();
    if (removesOthers) {
      changed.xor(inserted);
    } else {
      changed.andNot(inserted);
    }
    toggleBreakpoints(thread, type, changed);
  }

  /** Removes the breakpoints that share their page and their type with {@code site}. */
  void clearPage(GuestThread thread, Site site) {
    int[] addresses = binary.listSites(site.type);
    int startIndex = site.index;
    while (startIndex > 0 && addresses[startIndex - 1] / PAGE_SIZE == site.address / PAGE_SIZE) {
      startIndex--;
    }
    BitSet inserted = getInsertedSites(site.type);
    BitSet changed = new BitSet();
    for (int index = inserted.nextSetBit(startIndex);
        index >= 0 && addresses[index] / PAGE_SIZE == site.address / PAGE_SIZE;
        index = inserted.nextSetBit(index + 1)) {
      changed.set(index);
    }
    toggleBreakpoints(thread, site.type, changed);
  }

  private void toggleBreakpoints(GuestThread thread, Site.Type type, BitSet changed) {
    if (changed.isEmpty()) {
      return;
    }
    BitSet inserted = getInsertedSites(type);
    inserted.xor(changed);
    int[] addresses = binary.listSites(type);
    try (RandomAccessFile memory =
        new RandomAccessFile(ProcFiles.getPath(thread.tracee.hostTid, "mem").toFile(), "rw")) {
      for (int index = changed.nextSetBit(0); index >= 0; ) {
        int pageAddress = addresses[index] & -PAGE_SIZE;
        ByteBuffer page = thread.memory.readAvailableBytes(bias + pageAddress, PAGE_SIZE);
        boolean isChanged = false;
        while (index >= 0 && addresses[index] - pageAddress < PAGE_SIZE) {
          isChanged |= patchPage(thread, page, addresses[index], inserted.get(index));
          index = changed.nextSetBit(index + 1);
        }
        if (isChanged) {
          memory.seek(bias + pageAddress);
          memory.write(Libc.getBytes(page));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the start of the code is still in the memory of {@code thread}. */
  boolean isLoaded(GuestThread thread) {
    long pageAddress = (bias + binary.codeAddress) & -PAGE_SIZE;
    return hasOwnCode(thread.memory.readAvailableBytes(pageAddress, PAGE_SIZE), binary.codeAddress);
  }

  /** The sandbox does not see munmap, so {@code page} may have any other content by now. */
  private boolean hasOwnCode(ByteBuffer page, int address) {
    int pageAddress = address & -PAGE_SIZE;
    int end = Math.min(pageAddress + PAGE_SIZE, binary.codeAddress + binary.codeSize);
    int start =
        Math.max(Math.min(address, end - COMPARED_SIZE), Math.max(pageAddress, binary.codeAddress));
    int equalCount = 0;
    int differenceCount = 0;
    for (int next = start; next < Math.min(end, start + COMPARED_SIZE); next++) {
      byte actual = page.get(next - pageAddress);
      if (actual == binary.getCodeByte(next)) {
        equalCount++;
      } else if (actual != INT3) {
        differenceCount++;
      }
    }
    return differenceCount <= MAX_DIFFERENCE_COUNT && equalCount > 2 * differenceCount;
  }

  private boolean patchPage(GuestThread thread, ByteBuffer page, int address, boolean isInserted) {
    byte original = binary.getCodeByte(address);
    int index = address % PAGE_SIZE;
    if (original == 0
        || page.get(index) != (isInserted ? original : INT3)
        || !hasOwnCode(page, address)
        || (!isInserted && thread.process.breakpoints.containsKey(bias + address))) {
      return false;
    }
    page.put(index, isInserted ? INT3 : original);
    return true;
  }

  void removeBreakpoint(GuestThread thread, Site site) {
    thread.tracee.replaceCodeByte(bias + site.address, site.bytes[0] & 0xff);
    getInsertedSites(site.type).clear(site.index);
  }
}
