package isofarm.sandbox.preempt;

import isofarm.sandbox.binary.Binary;
import isofarm.sandbox.binary.CodeRole;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.ProcFiles;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binaries of one process, until it maps more code. */
final class AddressSpace {
  final List<CodeMapping> mappings = new ArrayList<>();

  final int codeVersion;

  /** The value of the counter in {@link Preemptions} for which the breakpoints are complete. */
  long armingVersion = -1;

  AddressSpace(GuestThread thread, Locations locations) {
    codeVersion = thread.process.codeVersion;
    int hostTid = thread.tracee.hostTid;
    for (ProcFiles.Mapping mapping : ProcFiles.readMappings(hostTid)) {
      Binary binary = mapping.isFileCode() ? locations.findBinary(hostTid, mapping) : null;
      long start = binary == null ? 0 : mapping.start() - mapping.offset() + binary.codeFileOffset;
      if (binary != null
          && mapping.containsAddress(start)
          && start + binary.codeSize <= mapping.end()) {
        mappings.add(new CodeMapping(binary, start - binary.codeAddress));
      }
    }
  }

  /**
   * Adds the binaries of {@code earlier} whose code is still at its address, but is no longer one
   * mapping of a file, as after a move to huge pages. That code has kept its breakpoints.
   */
  void addRemappedCode(GuestThread thread, @Nullable AddressSpace earlier) {
    for (CodeMapping mapping : earlier == null ? List.<CodeMapping>of() : earlier.mappings) {
      if (findMapping(mapping.bias + mapping.binary.codeAddress) == null
          && mapping.isLoaded(thread)) {
        mappings.add(new CodeMapping(mapping.binary, mapping.bias));
      }
    }
  }

  /** False for a JVM that has loaded no library of the application. */
  boolean hasApplication() {
    return mappings.stream().anyMatch(mapping -> mapping.binary.role == CodeRole.APPLICATION);
  }

  @Nullable CodeMapping findMapping(long guestAddress) {
    for (CodeMapping mapping : mappings) {
      if (mapping.containsAddress(guestAddress)) {
        return mapping;
      }
    }
    return null;
  }
}
