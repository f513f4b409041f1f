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
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A binary in one process, and its breakpoints. A breakpoint stays until a thread hits it while no
 * preemption needs it. So arming and disarming cost only as much as the sites that are executed.
 */
final class CodeMapping {
  private static final int PAGE_SIZE = 4096;

  final Binary binary;

  /** The distance from link-time addresses to those of the process. */
  final long bias;

  /** All sites of these types have a breakpoint, except {@link #removedSites}. */
  private final Set<Site.Type> insertedTypes = EnumSet.noneOf(Site.Type.class);

  private final Set<Site> removedSites = new LinkedHashSet<>();

  CodeMapping(Binary binary, long bias) {
    this.binary = binary;
    this.bias = bias;
  }

  boolean containsAddress(long guestAddress) {
    long offset = guestAddress - bias - binary.codeAddress;
    return offset >= 0 && offset < binary.codeSize;
  }

  /** The first call for {@code type} inserts all its breakpoints, with one write for each page. */
  void insertAllBreakpoints(GuestThread thread, Site.Type type) {
    int[] addresses = binary.listSites(type);
    if (!insertedTypes.add(type) || addresses.length == 0) {
      return;
    }
    try (RandomAccessFile memory =
        new RandomAccessFile(ProcFiles.getPath(thread.tracee.hostTid, "mem").toFile(), "rw")) {
      for (int index = 0; index < addresses.length; ) {
        int pageAddress = addresses[index] & -PAGE_SIZE;
        ByteBuffer page = thread.memory.readAvailableBytes(bias + pageAddress, PAGE_SIZE);
        boolean isChanged = false;
        for (; index < addresses.length && addresses[index] - pageAddress < PAGE_SIZE; index++) {
          byte original = binary.getCodeByte(addresses[index]);
          if (original != 0 && page.get(addresses[index] - pageAddress) == original) {
            page.put(addresses[index] - pageAddress, (byte) Tracee.INT3_OPCODE);
            isChanged = true;
          }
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

  void restoreBreakpoints(GuestThread thread, Predicate<Site> isNeeded) {
    for (Site site : removedSites.stream().filter(isNeeded).toList()) {
      insertBreakpoint(thread, site);
    }
  }

  /** Does nothing if the byte has changed: it has a breakpoint, or the library was unloaded. */
  void insertBreakpoint(GuestThread thread, Site site) {
    removedSites.remove(site);
    if (site.bytes[0] != 0
        && thread.memory.readAvailableBytes(bias + site.address, 1).get(0) == site.bytes[0]) {
      thread.tracee.replaceCodeByte(bias + site.address, Tracee.INT3_OPCODE);
    }
  }

  void removeBreakpoint(GuestThread thread, Site site) {
    thread.tracee.replaceCodeByte(bias + site.address, site.bytes[0] & 0xff);
    removedSites.add(site);
  }
}
