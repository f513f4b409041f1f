package isofarm.sandbox.code;

import static isofarm.sandbox.linux.Registers.EFLAGS;
import static isofarm.sandbox.linux.Registers.RAX;
import static isofarm.sandbox.linux.Registers.RBX;
import static isofarm.sandbox.linux.Registers.RCX;
import static isofarm.sandbox.linux.Registers.RDX;
import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Signals.SIGSEGV;
import static isofarm.sandbox.linux.Signals.SIGTRAP;
import static isofarm.sandbox.linux.Syscall.ARCH_PRCTL;
import static isofarm.sandbox.linux.Syscall.PRCTL;
import static isofarm.sandbox.linux.Syscall.RT_SIGACTION;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.ProcessSignals;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Registers;
import isofarm.sandbox.linux.Signals;
import isofarm.sandbox.linux.Tracee;
import isofarm.sandbox.time.NodeClock;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Makes the instructions of this package trap, and emulates them. */
public final class InstructionTraps {
  private static final int ARCH_SET_CPUID = 0x1012;
  private static final int PR_SET_TSC = 26;
  private static final int PR_TSC_SIGSEGV = 2;
  private static final long TIME_STAMP_DURATION = 50;
  private static final long CARRY_FLAG = 1;
  private static final long STATUS_FLAGS = 0x8d5;
  private static final int[] CPUID_REGISTERS = {RAX, RBX, RCX, RDX};

  /** By leaf and subleaf. Equal for all instances. */
  private static final Map<Long, long[]> CPUID_RESULTS = new ConcurrentHashMap<>();

  private final boolean usesHardwareTraps;

  /** With {@code usesHardwareTraps}, the processor also traps rdtsc and, if it can, cpuid. */
  public InstructionTraps(boolean usesHardwareTraps) {
    this.usesHardwareTraps = usesHardwareTraps;
  }

  /** Called after execve. */
  public void prepareProgram(GuestThread thread) {
    int hostTid = thread.tracee.hostTid;
    for (ProcFiles.Mapping mapping : ProcFiles.readMappings(hostTid)) {
      if (mapping.isFileCode()) {
        patchMapping(
            thread,
            ProcFiles.getPath(hostTid, "root" + mapping.path()),
            mapping.start(),
            mapping.end() - mapping.start(),
            mapping.offset());
      }
    }
    if (usesHardwareTraps) {
      thread.executeCall(PRCTL, PR_SET_TSC, PR_TSC_SIGSEGV, 0, 0, 0);
      setCpuidEnabled(thread, false);
    }
  }

  /** Called after {@code length} bytes at {@code offset} of {@code file} are mapped privately. */
  public static void patchMapping(
      GuestThread thread, Path file, long address, long length, long offset) {
    PatchSites.Sites sites = PatchSites.findSites(file);
    for (long site : sites.traps().getAddresses(address, length, offset)) {
      thread.process.patchedInstructions.put(
          site, thread.tracee.replaceCodeByte(site, Tracee.INT3_OPCODE));
    }
    thread.process.hasGoroutines |= sites.isGo();
    Redirection.patchSites(
        thread, sites.jumps().getAddresses(address, length, offset), address - offset);
  }

  /** At a signal-delivery stop, returns false unless one of the instructions has caused it. */
  public boolean emulateInstruction(GuestThread thread, int signal) {
    if (signal != SIGTRAP && !(signal == SIGSEGV && usesHardwareTraps)) {
      return false;
    }
    thread.tracee.loadRegisters();
    Registers registers = thread.tracee.registers;
    long address = registers.getValue(RIP) - (signal == SIGTRAP ? 1 : 0);
    Integer firstByte = thread.process.patchedInstructions.get(address);
    if (signal == SIGTRAP && firstByte == null) {
      return false;
    }
    ByteBuffer code = thread.memory.readAvailableBytes(address, 2 * Instruction.MAX_LENGTH);
    if (firstByte != null) {
      code.put(0, firstByte.byteValue());
    }
    Instruction instruction = Instruction.decodeInstruction(code, 0);
    if (instruction.getKind() == Instruction.Kind.OTHER) {
      return false;
    }
    executeInstruction(thread, instruction);
    restoreHandler(thread, signal);
    registers.setValue(RIP, address + instruction.length());
    thread.tracee.storeRegisters();
    return true;
  }

  private void executeInstruction(GuestThread thread, Instruction instruction) {
    Registers registers = thread.tracee.registers;
    switch (instruction.getKind()) {
      case READ_TIME_STAMP -> readTimeStamp(thread);
      case READ_TIME_STAMP_AND_CORE -> {
        readTimeStamp(thread);
        registers.setValue(RCX, 0);
      }
      case READ_CORE -> registers.setValue(Registers.getOffset(instruction.getRegisterNumber()), 0);
      case READ_RANDOM -> readRandomValue(thread, instruction);
      case IDENTIFY_PROCESSOR -> {
        long query = registers.getValue(RAX) << 32 | (registers.getValue(RCX) & 0xffffffffL);
        long[] result = CPUID_RESULTS.computeIfAbsent(query, unused -> executeCpuid(thread));
        for (int index = 0; index < CPUID_REGISTERS.length; index++) {
          registers.setValue(CPUID_REGISTERS[index], result[index]);
        }
      }
      case OTHER -> throw new IllegalArgumentException("cannot emulate " + instruction);
    }
  }

  /** The counter runs at 1 GHz. */
  private static void readTimeStamp(GuestThread thread) {
    thread.process.node.clock.monotonic.advanceTime(TIME_STAMP_DURATION);
    long count = thread.process.node.clock.getValue(NodeClock.CLOCK_MONOTONIC);
    thread.tracee.registers.setValue(RAX, count & 0xffffffffL);
    thread.tracee.registers.setValue(RDX, count >>> 32);
  }

  private static void readRandomValue(GuestThread thread, Instruction instruction) {
    Registers registers = thread.tracee.registers;
    int offset = Registers.getOffset(instruction.getRegisterNumber());
    int size = instruction.getOperandSize();
    long value =
        ByteBuffer.wrap(thread.choices.generateBytes(Long.BYTES)).getLong()
            >>> (Long.SIZE - Byte.SIZE * size);
    registers.setValue(
        offset, value | (size == Short.BYTES ? registers.getValue(offset) & ~0xffffL : 0));
    registers.setValue(EFLAGS, (registers.getValue(EFLAGS) & ~STATUS_FLAGS) | CARRY_FLAG);
  }

  /** If {@code signal} was blocked, the kernel has unblocked it and reset its action. */
  private static void restoreHandler(GuestThread thread, int signal) {
    ProcessSignals.Action action = thread.process.signals.getAction(signal);
    long bit = Signals.getBit(signal);
    if (action.hasHandler()
        && (ProcFiles.readStatistics(thread.tracee.hostTid).caughtSignals() & bit) == 0) {
      thread.memory.writeLongs(
          SharedPage.SCRATCH_ADDRESS,
          action.handler(),
          action.flags(),
          action.restorer(),
          action.mask());
      thread.executeCall(RT_SIGACTION, signal, SharedPage.SCRATCH_ADDRESS, 0, Long.BYTES);
      thread.tracee.setSignalMask(thread.tracee.getSignalMask() | bit);
    }
  }

  /** Overwrites the instruction pointer and the four registers of the result. */
  private long[] executeCpuid(GuestThread thread) {
    Tracee tracee = thread.tracee;
    int leaf = (int) tracee.registers.getValue(RAX);
    setCpuidEnabled(thread, true);
    tracee.registers.setValue(RIP, SharedPage.CPUID_ADDRESS);
    tracee.storeRegisters();
    tracee.stepInstruction();
    long[] result = Arrays.stream(CPUID_REGISTERS).mapToLong(tracee.registers::getValue).toArray();
    setCpuidEnabled(thread, false);
    switch (leaf) {
      case 1 -> {
        result[1] &= 0xffffff; // The APIC id
        result[2] &= ~(1L << 30); // RDRAND
      }
      case 7 -> {
        result[1] &= ~(1L << 18 | 1L << 11 | 1L << 4); // RDSEED, RTM and HLE
        result[2] &= ~(1L << 22); // RDPID
      }
      case 0xb, 0x1f, 0x80000026 -> result[3] = 0; // The x2APIC id
      case 0x15, 0x16, 0x40000010 -> Arrays.fill(result, 0); // The frequencies are not enumerated.
      case 0x8000001e -> Arrays.fill(result, 0); // AMD's ids of the core
      default -> {}
    }
    return result;
  }

  /** The call fails on a processor without CPUID faulting. */
  private void setCpuidEnabled(GuestThread thread, boolean isEnabled) {
    if (usesHardwareTraps) {
      thread.executeCall(ARCH_PRCTL, ARCH_SET_CPUID, isEnabled ? 1 : 0);
    }
  }
}
