package isofarm.sandbox.preempt;

import isofarm.sandbox.binary.Binary;
import isofarm.sandbox.binary.BinaryCache;
import isofarm.sandbox.binary.Frame;
import isofarm.sandbox.binary.Symbolizer;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.ProcessTable;
import isofarm.sandbox.jvm.JavaSite;
import isofarm.sandbox.linux.ProcFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The code of an instance, to which its locations refer. */
public final class Locations {
  private static final String DELETED_SUFFIX = " (deleted)";

  private final Map<String, Binary> createdBinariesByPath = new HashMap<>();

  /** The guest path of each binary. */
  private final Map<Binary, Path> pathsByBinary = new HashMap<>();

  /** A file with breakpoints must stay known when it is deleted. */
  private final Map<String, Binary> binariesByFileId = new HashMap<>();

  private final Map<Integer, Binary> binariesById = new HashMap<>();
  private final Map<String, Set<String>> checksumsByClass = new HashMap<>();
  private final ProcessTable processes;
  private final Map<Binary, Symbolizer> symbolizers = new ConcurrentHashMap<>();
  private final UnaryOperator<Path> toHostPath;

  boolean recordsCallers;

  /** Empty unless the selectors are being offered a hit in a JVM. */
  List<Frame> currentCallers = List.of();

  public Locations(ProcessTable processes, UnaryOperator<Path> toHostPath) {
    this.processes = processes;
    this.toHostPath = toHostPath;
  }

  /**
   * Reads the code that a guest maps from {@code descriptorLink} at once if the guest has created
   * the file, because it may delete the file before the first preemption.
   */
  public void addMappedFile(Path descriptorLink) {
    Path guestPath;
    try {
      guestPath = Files.readSymbolicLink(descriptorLink);
    } catch (IOException e) {
      return; // The mapping is anonymous.
    }
    Binary binary =
        Files.exists(guestPath) ? null : BinaryCache.readBinary(descriptorLink, guestPath);
    if (binary != null) {
      createdBinariesByPath.put(guestPath.toString().replace(DELETED_SUFFIX, ""), binary);
    }
  }

  @Nullable Binary findBinary(int hostTid, ProcFiles.Mapping mapping) {
    Binary binary =
        binariesByFileId.computeIfAbsent(
            mapping.fileId(),
            unused ->
                mapping.path().endsWith(DELETED_SUFFIX)
                    ? createdBinariesByPath.get(mapping.path().replace(DELETED_SUFFIX, ""))
                    : BinaryCache.readBinary(
                        ProcFiles.getPath(hostTid, "root" + mapping.path()),
                        Path.of(mapping.path())));
    if (binary != null) {
      binariesById.putIfAbsent(binary.id, binary);
      pathsByBinary.putIfAbsent(binary, Path.of(mapping.path()));
    }
    return binary;
  }

  /** See {@link Unwinder#skipsSignalFrame}. */
  public boolean isStaleSignalFrame(GuestThread thread, long frameAddress) {
    return new Unwinder().skipsSignalFrame(thread, new AddressSpace(thread, this), frameAddress);
  }

  /** Returns false if a JVM of this instance has loaded the class before. */
  boolean addClass(String name, String checksum) {
    return checksumsByClass.computeIfAbsent(name, unused -> new HashSet<>()).add(checksum);
  }

  /** Whether all code that {@code location} names is or was mapped in a process of the instance. */
  public boolean isOwnLocation(String location) {
    JavaSite.Position position = JavaSite.parseLocation(location);
    if (position != null) {
      // A JVM loads a class at its first use.
      Set<String> checksums = checksumsByClass.get(position.className());
      return checksums == null
          ? !checksumsByClass.isEmpty()
          : checksums.contains(position.checksum());
    }
    List<CallStack.Address> addresses = CallStack.parseAddresses(location);
    if (!addresses.stream().allMatch(this::isKnown)) {
      processes.getProcesses().forEach(process -> new AddressSpace(process.threads.get(0), this));
    }
    return !addresses.isEmpty() && addresses.stream().allMatch(this::isKnown);
  }

  private boolean isKnown(CallStack.Address address) {
    return binariesById.containsKey(address.binaryId());
  }

  /** Returns the frames, the innermost first; none unless {@link #isOwnLocation}. */
  public List<Frame> describeLocation(String location) {
    List<Frame> frames = new ArrayList<>();
    JavaSite.Position position = JavaSite.parseLocation(location);
    if (position != null && isOwnLocation(location)) {
      frames.add(position.frame());
    } else if (isOwnLocation(location)) {
      for (CallStack.Address address : CallStack.parseAddresses(location)) {
        frames.addAll(
            symbolizers
                .computeIfAbsent(
                    Objects.requireNonNull(binariesById.get(address.binaryId())),
                    this::createSymbolizer)
                .describeAddress(address.address()));
      }
    }
    return frames;
  }

  /**
   * Makes each JVM record the callers of its hits, which its locations lack. That changes the
   * execution, so it suits only a run that observes.
   */
  public void recordCallers() {
    recordsCallers = true;
  }

  /** For a selector, returns the frames of the offered hit that its location lacks. */
  public List<Frame> getCurrentCallers() {
    return currentCallers;
  }

  private Symbolizer createSymbolizer(Binary binary) {
    return new Symbolizer(
        binary, toHostPath.apply(Objects.requireNonNull(pathsByBinary.get(binary))));
  }

  public void closeSymbolizers() {
    symbolizers.values().forEach(Symbolizer::close);
  }
}
