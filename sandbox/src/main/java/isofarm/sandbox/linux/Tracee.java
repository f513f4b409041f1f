package isofarm.sandbox.linux;

import static isofarm.sandbox.linux.Errno.EINTR;
import static isofarm.sandbox.linux.Registers.ORIG_RAX;
import static isofarm.sandbox.linux.Registers.RAX;
import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Signals.SIGSTOP;
import static isofarm.sandbox.linux.Signals.SIGTRAP;
import static isofarm.sandbox.linux.Syscall.PTRACE;
import static isofarm.sandbox.linux.Syscall.WAIT4;

import isofarm.sandbox.error.SandboxException;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.LockSupport;

/**
 * The ptrace operations on one thread, which is in a ptrace stop between any two of them.
 *
 * <p>{@link #registers} holds the state in which the thread will continue. The calls that the
 * tracer makes it execute use other registers; {@link #storeRegisters} or {@link #completeCall}
 * must follow them.
 */
public final class Tracee {
  public static final int SYSCALL_OPCODE = 0x050f;
  public static final int INT3_OPCODE = 0xcc;
  public static final int SYSCALL_LENGTH = 2;

  static final int PTRACE_CONT = 7;
  private static final int PTRACE_POKETEXT = 4;
  private static final int PTRACE_POKEUSER = 6;
  private static final int PTRACE_SINGLESTEP = 9;
  static final int PTRACE_GETREGS = 12;
  static final int PTRACE_SETREGS = 13;
  private static final int PTRACE_GETFPREGS = 14;
  private static final int PTRACE_SYSCALL = 24;
  private static final int PTRACE_GETEVENTMSG = 0x4201;
  private static final int PTRACE_GETSIGINFO = 0x4202;
  private static final int PTRACE_SETSIGINFO = 0x4203;
  private static final int PTRACE_SEIZE = 0x4206;
  private static final int PTRACE_INTERRUPT = 0x4207;
  private static final int PTRACE_GETSIGMASK = 0x420a;
  private static final int PTRACE_SETSIGMASK = 0x420b;
  private static final int DEBUG_REGISTERS_OFFSET = 848;
  private static final long ZOMBIE_POLL_NANOS = 100_000;

  /** TRACESYSGOOD, FORK, VFORK, CLONE, EXEC, EXIT, SECCOMP and EXITKILL. Children inherit them. */
  private static final long OPTIONS = 0x1000df;

  /** The thread id in the tracer's PID namespace. Only {@link #adoptChild} changes it. */
  public int hostTid;

  public final Registers registers = new Registers();
  public final Memory memory;
  final Tracer tracer;
  boolean isAtSeccompStop;
  private int childHostTid;

  private Tracee(Tracer tracer, int hostTid) {
    this.tracer = tracer;
    this.hostTid = hostTid;
    memory = new Memory(tracer, this);
    tracer.liveTids.add(hostTid);
  }

  /** Attaches to a child process and stops it. The kernel kills it if the tracer thread ends. */
  public static Tracee seizeProcess(Tracer tracer, int hostPid) {
    Tracee tracee = new Tracee(tracer, hostPid);
    tracee.callPtrace(PTRACE_SEIZE, 0, OPTIONS);
    tracee.callPtrace(PTRACE_INTERRUPT, 0, 0);
    // posix_spawn returns before execve does.
    if (WaitStatus.getEvent(tracee.waitForStatus()) == WaitStatus.EVENT_EXEC) {
      tracee.finishExec();
    }
    tracee.loadRegisters();
    return tracee;
  }

  /** Returns the stopped thread that the last fork, vfork or clone has created. */
  public Tracee takeChild() {
    Tracee child = new Tracee(tracer, childHostTid);
    child.waitForStatus();
    child.loadRegisters();
    return child;
  }

  /**
   * Like {@link #takeChild} of {@code parent}, but the child replaces this thread, which has ended.
   */
  public void adoptChild(Tracee parent) {
    hostTid = parent.childHostTid;
    isAtSeccompStop = false;
    tracer.liveTids.add(hostTid);
    waitForStatus();
    loadRegisters();
  }

  /** Delivers {@code signal} unless it is 0, runs to the next stop, and returns its status. */
  public int resumeThread(int signal) {
    isAtSeccompStop = false;
    tracer.watchdog.startInterval(this, true);
    callPtrace(PTRACE_CONT, 0, signal);
    int status = waitForStatus();
    boolean isProbeSent = tracer.watchdog.endInterval();
    if (WaitStatus.getEvent(status) == WaitStatus.EVENT_SECCOMP) {
      isAtSeccompStop = true;
      loadRegisters();
      if (isProbeSent) {
        // The probe is still pending and could interrupt the call, so receive it first.
        restartCall();
        return resumeThread(0);
      }
    }
    return status;
  }

  /** Executes one instruction. Returns false if it faults, which it does again when resumed. */
  public boolean stepInstruction() {
    // The kernel would reset the action of a blocked SIGTRAP.
    long mask = getSignalMask();
    setSignalMask(mask & ~Signals.getBit(SIGTRAP));
    int status;
    do {
      status = runToStop(PTRACE_SINGLESTEP);
    } while (WaitStatus.isSignalStop(status, SIGSTOP));
    setSignalMask(mask);
    loadRegisters();
    return WaitStatus.isSignalStop(status, SIGTRAP);
  }

  /** At a seccomp stop, lets the kernel execute the pending call, and returns its result. */
  public long executeCall() {
    return runToSyscallStop();
  }

  /** At the seccomp stop of a vfork, returns 0 when the child exists, or the error. */
  public long executeUntilChild() {
    isAtSeccompStop = false;
    if (WaitStatus.isSyscallStop(runToStop(PTRACE_SYSCALL))) {
      return readResult();
    }
    readChildTid();
    return 0;
  }

  /**
   * Executes {@code call}: instead of the pending call at a seccomp stop, and otherwise at the
   * syscall instruction at {@code instructionAddress}, with all signals blocked.
   */
  public long executeCall(long instructionAddress, Syscall call, long... arguments) {
    Registers callRegisters = tracer.callRegisters;
    callRegisters.copyFrom(registers);
    callRegisters.setArguments(arguments);
    if (isAtSeccompStop) {
      callRegisters.setValue(ORIG_RAX, call.number);
      callPtrace(PTRACE_SETREGS, 0, callRegisters.address);
      return runToSyscallStop();
    }
    callRegisters.setValue(RIP, instructionAddress);
    callRegisters.setValue(ORIG_RAX, -1);
    callRegisters.setValue(RAX, call.number);
    callPtrace(PTRACE_SETREGS, 0, callRegisters.address);
    long mask = getSignalMask();
    setSignalMask(-1);
    runToSyscallStop();
    long result = runToSyscallStop();
    setSignalMask(mask);
    return result;
  }

  /** Makes the pending call return {@code result}. */
  public void completeCall(long result) {
    registers.setValue(RAX, result);
    if (isAtSeccompStop) {
      registers.setValue(ORIG_RAX, -1);
    }
    storeRegisters();
  }

  /** Makes the thread repeat the pending call, after the handlers of its pending signals. */
  public void restartCall() {
    registers.setValue(RAX, registers.getValue(ORIG_RAX));
    registers.setValue(ORIG_RAX, -1);
    registers.setValue(RIP, registers.getValue(RIP) - SYSCALL_LENGTH);
    storeRegisters();
  }

  /** At the event of an execve, runs to the state before the program's first instruction. */
  public void finishExec() {
    runToSyscallStop();
    loadRegisters();
  }

  /** Continues a thread that is exiting or has a pending SIGKILL, and returns its wait status. */
  public int reapThread() {
    while (true) {
      Libc.callKernel(PTRACE, PTRACE_CONT, hostTid, 0, 0);
      int status = waitForStatus();
      if (WaitStatus.isTermination(status)) {
        return status;
      }
    }
  }

  /** Executes the pending exit of a first thread, which wait4 reports only after all others. */
  public void exitAsZombie() {
    runToStop(PTRACE_CONT);
    callPtrace(PTRACE_CONT, 0, 0);
    while (ProcFiles.readStatistics(hostTid).state() != 'Z') {
      LockSupport.parkNanos(ZOMBIE_POLL_NANOS);
    }
  }

  public void loadRegisters() {
    callPtrace(PTRACE_GETREGS, 0, registers.address);
  }

  public void storeRegisters() {
    callPtrace(PTRACE_SETREGS, 0, registers.address);
  }

  /** Returns the first {@code size} bytes of the thread's struct user_fpregs_struct. */
  public ByteBuffer readFloatRegisters(int size) {
    callPtrace(PTRACE_GETFPREGS, 0, tracer.dataAddress);
    return Libc.createStructure(size).put(0, tracer.data, 0, size);
  }

  public void setDebugRegister(int index, long value) {
    callPtrace(PTRACE_POKEUSER, DEBUG_REGISTERS_OFFSET + (long) index * Long.BYTES, value);
  }

  /** Replaces one byte, also in read-only code, and returns its previous value. */
  public int replaceCodeByte(long address, int value) {
    long wordAddress = address & -Long.BYTES;
    int shift = (int) (address - wordAddress) * Byte.SIZE;
    long word = memory.readLong(wordAddress);
    callPtrace(PTRACE_POKETEXT, wordAddress, (word & ~(0xffL << shift)) | (long) value << shift);
    return (int) (word >>> shift) & 0xff;
  }

  /** Replaces two bytes of code, and returns their previous value. */
  public int replaceOpcode(long address, int opcode) {
    return replaceCodeByte(address, opcode & 0xff) | replaceCodeByte(address + 1, opcode >> 8) << 8;
  }

  /** At a signal-delivery stop, replaces the signal's siginfo_t. */
  /** Returns the siginfo_t at a signal-delivery stop. */
  public ByteBuffer readSignalInformation() {
    ByteBuffer information = Libc.createStructure(128);
    callPtrace(PTRACE_GETSIGINFO, 0, tracer.controlAddress);
    tracer.control.get(0, Libc.getBytes(information));
    return information;
  }

  public void setSignalInformation(byte[] information) {
    tracer.control.put(0, information);
    callPtrace(PTRACE_SETSIGINFO, 0, tracer.controlAddress);
  }

  public long getSignalMask() {
    callPtrace(PTRACE_GETSIGMASK, Long.BYTES, tracer.controlAddress);
    return tracer.control.getLong(0);
  }

  public void setSignalMask(long mask) {
    tracer.control.putLong(0, mask);
    callPtrace(PTRACE_SETSIGMASK, Long.BYTES, tracer.controlAddress);
  }

  /** Runs to the next syscall-entry or syscall-exit stop, and returns the register rax. */
  private long runToSyscallStop() {
    isAtSeccompStop = false;
    while (true) {
      int status = runToStop(PTRACE_SYSCALL);
      if (WaitStatus.isSyscallStop(status)) {
        return readResult();
      } else if (WaitStatus.isChildEvent(status)) {
        readChildTid();
      }
    }
  }

  private long readResult() {
    callPtrace(PTRACE_GETREGS, 0, tracer.callRegisters.address);
    return tracer.callRegisters.getValue(RAX);
  }

  private void readChildTid() {
    callPtrace(PTRACE_GETEVENTMSG, 0, tracer.controlAddress);
    childHostTid = tracer.control.getInt(0);
  }

  int runToStop(int request) {
    tracer.watchdog.startInterval(this, false);
    callPtrace(request, 0, 0);
    int status = waitForStatus();
    tracer.watchdog.endInterval();
    if (WaitStatus.isTermination(status)) {
      throw new SandboxException("thread " + hostTid + " ended with wait status " + status);
    }
    return status;
  }

  private int waitForStatus() {
    tracer.stopCount++;
    long result;
    do {
      result = Libc.callKernel(WAIT4, hostTid, tracer.controlAddress, Tracer.WAIT_ALL, 0);
    } while (result == -EINTR);
    if (result < 0) {
      throw new SandboxException("wait4(" + hostTid + "): " + Libc.strerror((int) -result));
    }
    int status = tracer.control.getInt(0);
    if (WaitStatus.isTermination(status)) {
      tracer.liveTids.remove(hostTid);
    }
    return status;
  }

  long callPtrace(int request, long address, long data) {
    long result = Libc.callKernel(PTRACE, request, hostTid, address, data);
    if (result < 0) {
      throw new SandboxException(
          "ptrace(" + request + ", " + hostTid + "): " + Libc.strerror((int) -result));
    }
    return result;
  }
}
