package isofarm.sandbox.guest;

import static isofarm.sandbox.linux.Registers.RAX;
import static isofarm.sandbox.linux.Registers.RBX;
import static isofarm.sandbox.linux.Registers.RCX;
import static isofarm.sandbox.linux.Registers.RDX;
import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Signals.SIGSEGV;
import static isofarm.sandbox.linux.Syscall.ARCH_PRCTL;
import static isofarm.sandbox.linux.Syscall.RT_SIGACTION;

import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Registers;
import isofarm.sandbox.linux.Signals;
import isofarm.sandbox.linux.Tracee;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Emulates rdtsc, rdtscp and cpuid, which the kernel turns into SIGSEGV. RDRAND and RDSEED cannot
 * trap, so cpuid reports them as absent.
 */
public final class InstructionTraps {
  private static final int ARCH_SET_CPUID = 0x1012;
  private static final int RDTSC_OPCODE = 0x310f;
  private static final int RDTSCP_OPCODE = 0xf9010f;
  private static final int CPUID_OPCODE = 0xa20f;
  private static final long RDTSC_DURATION = 50;
  private static final int[] CPUID_REGISTERS = {RAX, RBX, RCX, RDX};

  /** By leaf and subleaf. Equal for all instances. */
  private static final Map<Long, long[]> CPUID_RESULTS = new ConcurrentHashMap<>();

  private InstructionTraps() {}

  /** execve turns CPUID faulting off. On a processor without it, the call fails. */
  public static void prepareProgram(GuestThread thread) {
    thread.executeCall(ARCH_PRCTL, ARCH_SET_CPUID, 0);
  }

  /** At a SIGSEGV, returns false if the instruction is none of these. */
  public static boolean emulateInstruction(GuestThread thread) {
    thread.tracee.loadRegisters();
    Registers registers = thread.tracee.registers;
    long address = registers.getValue(RIP);
    int opcode = thread.memory.readIntOrZero(address);
    boolean isRdtscp = (opcode & 0xffffff) == RDTSCP_OPCODE;
    if (isRdtscp || (opcode & 0xffff) == RDTSC_OPCODE) {
      thread.process.node.clock.monotonic.advanceTime(RDTSC_DURATION);
      registers.setValue(RAX, thread.getTime() & 0xffffffffL);
      registers.setValue(RDX, thread.getTime() >>> 32);
      if (isRdtscp) {
        registers.setValue(RCX, 0);
      }
    } else if ((opcode & 0xffff) == CPUID_OPCODE) {
      long query = registers.getValue(RAX) << 32 | (registers.getValue(RCX) & 0xffffffffL);
      long[] result = CPUID_RESULTS.get(query);
      if (result == null) {
        result = executeCpuid(thread);
        CPUID_RESULTS.put(query, result);
      }
      for (int index = 0; index < CPUID_REGISTERS.length; index++) {
        registers.setValue(CPUID_REGISTERS[index], result[index]);
      }
    } else {
      return false;
    }
    restoreFaultHandler(thread);
    registers.setValue(RIP, address + (isRdtscp ? 3 : 2));
    thread.tracee.storeRegisters();
    return true;
  }

  /** If SIGSEGV was blocked, the kernel has unblocked it and reset its action to the default. */
  private static void restoreFaultHandler(GuestThread thread) {
    ProcessSignals.Action action = thread.process.signals.getAction(SIGSEGV);
    long bit = Signals.getBit(SIGSEGV);
    if (action.hasHandler()
        && (ProcFiles.readStatistics(thread.tracee.hostTid).caughtSignals() & bit) == 0) {
      thread.memory.writeLongs(
          SharedPage.SCRATCH_ADDRESS,
          action.handler(),
          action.flags(),
          action.restorer(),
          action.mask());
      thread.executeCall(RT_SIGACTION, SIGSEGV, SharedPage.SCRATCH_ADDRESS, 0, Long.BYTES);
      thread.tracee.setSignalMask(thread.tracee.getSignalMask() | bit);
    }
  }

  private static long[] executeCpuid(GuestThread thread) {
    Tracee tracee = thread.tracee;
    int leaf = (int) tracee.registers.getValue(RAX);
    thread.executeCall(ARCH_PRCTL, ARCH_SET_CPUID, 1);
    tracee.storeRegisters();
    tracee.stepInstruction();
    long[] result = Arrays.stream(CPUID_REGISTERS).mapToLong(tracee.registers::getValue).toArray();
    thread.executeCall(ARCH_PRCTL, ARCH_SET_CPUID, 0);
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
      case 0x8000001e -> Arrays.fill(result, 0); // AMD's ids of the core
      default -> {}
    }
    return result;
  }
}
