package isofarm.sandbox.spin;

import static isofarm.sandbox.linux.Registers.RIP;

import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.ProcessTable;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Tracee;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/**
 * Keeps a breakpoint at each yield point in every process. Code from a file gets an int3. Generated
 * code may be written at any time, so it gets one of the four debug registers.
 */
public final class Breakpoints {

  private static final int CHECKED_BYTE_COUNT = 32;
  private static final int DEBUG_REGISTER_COUNT = 4;
  private static final int DEBUG_CONTROL_REGISTER = 7;

  /** Enables the last debug register, for stores to four bytes. */
  private static final long WATCHPOINT_BITS = 0xd000_0040L;

  /** This many yields take 0.4 virtual seconds. */
  private static final int MAX_STATE_COUNT = 20_000;

  /** Ends the evictions of a program that runs more loops at once than there are registers. */
  private static final int MAX_EVICTION_COUNT = 32;

  private final ProcessTable processes;
  private final Set<YieldPoint> points;

  /** The oldest first. */
  private final List<YieldPoint> learnedPoints = new ArrayList<>();

  private int evictionCount;

  public Breakpoints(ProcessTable processes, Set<YieldPoint> points) {
    this.processes = processes;
    this.points = new TreeSet<>(points);
  }

  public List<YieldPoint> listPoints() {
    return List.copyOf(points);
  }

  public Set<YieldPoint> getLearnedPoints() {
    return Collections.unmodifiableSet(new TreeSet<>(learnedPoints));
  }

  /** Must follow execve, and each mapping of executable code from a file. */
  public void updateProcess(GuestProcess process) {
    if (points.isEmpty()) {
      return;
    }
    Tracee tracee = process.threads.get(0).tracee;
    for (ProcFiles.Mapping mapping : ProcFiles.readMappings(tracee.hostTid)) {
      for (YieldPoint point : points) {
        long address = mapping.start() + point.offset() - mapping.offset();
        if (mapping.isFileCode()
            && mapping.containsAddress(address)
            && point.equals(createPoint(tracee, mapping, address))) {
          int originalByte = tracee.replaceCodeByte(address, Tracee.INT3_OPCODE);
          if (originalByte != Tracee.INT3_OPCODE) {
            process.breakpoints.put(address, originalByte);
          }
        }
      }
    }
    String module = getGeneratedModule(tracee);
    List<Long> addresses =
        points.stream()
            .filter(point -> point.module().equals(module))
            .map(YieldPoint::offset)
            .toList();
    if (addresses.size() > DEBUG_REGISTER_COUNT) {
      throw new UnsupportedTargetException(
          "more than " + DEBUG_REGISTER_COUNT + " spin loops in " + module);
    } else if (!addresses.equals(process.hardwareBreakpoints)) {
      process.hardwareBreakpoints.clear();
      process.hardwareBreakpoints.addAll(addresses);
      process.threads.forEach(Breakpoints::prepareThread);
    }
  }

  /** A new thread does not inherit the debug registers. */
  public static void prepareThread(GuestThread thread) {
    List<Long> addresses = thread.process.hardwareBreakpoints;
    if (thread.watchedAddress != 0) {
      thread.watchedAddress = 0;
      thread.tracee.setDebugRegister(DEBUG_CONTROL_REGISTER, 0);
    }
    long enabledBits = 0;
    for (int index = 0; index < addresses.size(); index++) {
      thread.tracee.setDebugRegister(index, addresses.get(index));
      enabledBits |= 1L << (2 * index);
    }
    if (enabledBits != 0) {
      thread.tracee.setDebugRegister(DEBUG_CONTROL_REGISTER, enabledBits);
    }
  }

  /**
   * Stops {@code thread} after each store to the four bytes at {@code address}, or no longer if
   * that is 0. Does nothing if the yield points need every debug register.
   */
  public static void setWatchpoint(GuestThread thread, long address) {
    int usedCount = thread.process.hardwareBreakpoints.size();
    if (thread.watchedAddress == address || usedCount == DEBUG_REGISTER_COUNT) {
      return;
    }
    thread.watchedAddress = address;
    long enabledBits = 0x55 & ((1L << (2 * usedCount)) - 1);
    if (address != 0) {
      thread.tracee.setDebugRegister(DEBUG_REGISTER_COUNT - 1, address);
    }
    thread.tracee.setDebugRegister(
        DEBUG_CONTROL_REGISTER, enabledBits | (address == 0 ? 0 : WATCHPOINT_BITS));
  }

  /** At a SIGTRAP, prepares the thread to continue. Returns false if it is at no yield point. */
  public static boolean passBreakpoint(GuestThread thread) {
    Tracee tracee = thread.tracee;
    tracee.loadRegisters();
    long address = tracee.registers.getValue(RIP) - 1;
    Integer originalByte = thread.process.breakpoints.get(address);
    if (originalByte == null && !thread.process.hardwareBreakpoints.contains(address + 1)) {
      return false;
    }
    recordState(thread);
    if (originalByte != null) {
      tracee.replaceCodeByte(address, originalByte);
      tracee.registers.setValue(RIP, address);
      tracee.storeRegisters();
      tracee.stepInstruction();
      tracee.replaceCodeByte(address, Tracee.INT3_OPCODE);
    }
    return true;
  }

  private static void recordState(GuestThread thread) {
    if (!thread.hasYielded()) {
      thread.spinStates.clear();
      thread.isInEndlessLoop = false;
    }
    if (!hasManyStates(thread)) {
      // ByteBuffer.hashCode gives eight values of a counter the same hash.
      CRC32C checksum = new CRC32C();
      checksum.update(thread.tracee.registers.copyValues());
      thread.spinStates.add((int) checksum.getValue());
    }
  }

  /**
   * Whether the loop of {@code thread}, which has just passed a yield point, may be a computation.
   */
  public static boolean hasManyStates(GuestThread thread) {
    return thread.spinStates.size() > MAX_STATE_COUNT;
  }

  /**
   * Removes the yield points of {@code thread}, or restores them. No other thread may run between.
   */
  static void setEnabled(GuestThread thread, boolean isEnabled) {
    thread.process.breakpoints.forEach(
        (address, originalByte) ->
            thread.tracee.replaceCodeByte(address, isEnabled ? Tracee.INT3_OPCODE : originalByte));
    if (isEnabled) {
      prepareThread(thread);
    } else {
      thread.tracee.setDebugRegister(DEBUG_CONTROL_REGISTER, 0);
    }
  }

  /** Adds the yield point of {@code address} in {@code thread}. */
  void learnPoint(GuestThread thread, long address) {
    YieldPoint point =
        ProcFiles.readMappings(thread.tracee.hostTid).stream()
            .filter(mapping -> mapping.containsAddress(address) && mapping.isFileCode())
            .map(mapping -> createPoint(thread.tracee, mapping, address))
            .findFirst()
            .orElseGet(() -> new YieldPoint(getGeneratedModule(thread.tracee), address, 0));
    points.add(point);
    learnedPoints.remove(point);
    learnedPoints.add(point);
    if (point.isGenerated()) {
      // The sites of the agent need the last register for their watchpoint.
      evictPoints(point.module(), DEBUG_REGISTER_COUNT - (thread.process.node.usesAgent ? 1 : 0));
    }
    processes.getProcesses().forEach(this::updateProcess);
  }

  /** Removes the oldest points of {@code module}, since a JIT compiler keeps moving a loop. */
  private void evictPoints(String module, int maxCount) {
    List<YieldPoint> candidates =
        points.stream()
            .filter(point -> point.module().equals(module))
            .sorted(Comparator.comparingInt(learnedPoints::indexOf))
            .toList();
    for (YieldPoint point : candidates.subList(0, Math.max(0, candidates.size() - maxCount))) {
      if (++evictionCount > MAX_EVICTION_COUNT) {
        throw new UnsupportedTargetException("more than " + maxCount + " spin loops in " + module);
      }
      points.remove(point);
      learnedPoints.remove(point);
    }
  }

  /** Reads the file, because the code in memory has breakpoints. */
  private static YieldPoint createPoint(Tracee tracee, ProcFiles.Mapping mapping, long address) {
    long offset = mapping.offset() + address - mapping.start();
    ByteBuffer code = ByteBuffer.allocate(CHECKED_BYTE_COUNT);
    try (FileChannel file =
        FileChannel.open(Path.of("/proc/" + tracee.hostTid + "/root" + mapping.path()))) {
      file.read(code, offset);
    } catch (IOException e) {
      // A deleted file is known by its name alone.
    }
    CRC32C checksum = new CRC32C();
    checksum.update(code.flip());
    return new YieldPoint(getModule(mapping), offset, (int) checksum.getValue());
  }

  private static String getModule(ProcFiles.Mapping mapping) {
    return mapping.path().substring(mapping.path().lastIndexOf('/') + 1).replace(" (deleted)", "");
  }

  private static String getGeneratedModule(Tracee tracee) {
    return ProcFiles.readProgramName(tracee.hostTid) + YieldPoint.GENERATED_SUFFIX;
  }
}
