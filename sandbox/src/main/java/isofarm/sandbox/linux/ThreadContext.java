package isofarm.sandbox.linux;

import isofarm.sandbox.error.SandboxException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What ptrace shows of a stopped thread: its registers, its signal mask and the kind of its stop.
 */
public final class ThreadContext {
  private static final int PTRACE_GETREGSET = 0x4204;
  private static final int PTRACE_SETREGSET = 0x4205;
  private static final int PTRACE_PEEKSIGINFO = 0x4209;
  private static final int NT_X86_XSTATE = 0x202;
  private static final int SIGINFO_SIZE = 128;

  /** {@link Tracee#registers}, which may differ from the kernel's. */
  private final Registers cachedRegisters = new Registers();

  private final Registers kernelRegisters = new Registers();
  private final byte[] extendedState;
  private final long signalMask;
  private final boolean isAtSeccompStop;

  public ThreadContext(Tracee tracee) {
    cachedRegisters.copyFrom(tracee.registers);
    tracee.callPtrace(Tracee.PTRACE_GETREGS, 0, kernelRegisters.address);
    extendedState = new byte[transferExtendedState(tracee, PTRACE_GETREGSET, Tracer.BUFFER_SIZE)];
    tracee.tracer.data.get(0, extendedState);
    signalMask = tracee.getSignalMask();
    isAtSeccompStop = tracee.isAtSeccompStop;
  }

  private static int transferExtendedState(Tracee tracee, int request, int size) {
    Tracer tracer = tracee.tracer;
    tracer.control.putLong(0, tracer.dataAddress).putLong(8, size);
    tracee.callPtrace(request, NT_X86_XSTATE, tracer.controlAddress);
    return tracer.control.getInt(8);
  }

  /** Returns the siginfo_t of each signal that is queued for the thread, or for its process. */
  public static List<ByteBuffer> listPendingSignals(Tracee tracee, boolean isForProcess) {
    Tracer tracer = tracee.tracer;
    tracer
        .control
        .putLong(0, 0)
        .putInt(8, isForProcess ? 1 : 0)
        .putInt(12, Tracer.BUFFER_SIZE / SIGINFO_SIZE);
    long count = tracee.callPtrace(PTRACE_PEEKSIGINFO, tracer.controlAddress, tracer.dataAddress);
    return IntStream.range(0, (int) count)
        .mapToObj(
            index ->
                Libc.createStructure(SIGINFO_SIZE)
                    .put(0, tracer.data, index * SIGINFO_SIZE, SIGINFO_SIZE))
        .toList();
  }

  /**
   * Gives this context to {@code tracee}, which has a syscall instruction at {@code
   * instructionAddress} and is at no seccomp stop.
   */
  public void applyContext(Tracee tracee, long instructionAddress) {
    if (isAtSeccompStop) {
      // Any traced call gives the stop. The kernel reads the number again when the thread resumes.
      tracee.registers.setValue(Registers.RIP, instructionAddress);
      tracee.registers.setValue(Registers.ORIG_RAX, -1);
      tracee.registers.setValue(Registers.RAX, Syscall.SCHED_YIELD.number);
      tracee.storeRegisters();
      tracee.setSignalMask(-1);
      int status = tracee.runToStop(Tracee.PTRACE_CONT);
      if (WaitStatus.getEvent(status) != WaitStatus.EVENT_SECCOMP) {
        throw new SandboxException(
            "expected a seccomp stop of thread "
                + tracee.hostTid
                + ", but got the status "
                + status);
      }
    }
    tracee.isAtSeccompStop = isAtSeccompStop;
    tracee.callPtrace(Tracee.PTRACE_SETREGS, 0, kernelRegisters.address);
    tracee.registers.copyFrom(cachedRegisters);
    tracee.tracer.data.put(0, extendedState);
    transferExtendedState(tracee, PTRACE_SETREGSET, extendedState.length);
    tracee.setSignalMask(signalMask);
  }
}
