package isofarm.sandbox.guest;

import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Registers.RSP;

import isofarm.sandbox.linux.Signals;
import isofarm.sandbox.linux.Tracee;
import java.nio.ByteBuffer;

/**
 * A SIGSEGV, SIGBUS or SIGABRT that was delivered to a thread, with the registers that it
 * interrupted.
 *
 * @param isDeferred whether the kernel blocks the signal while its handler runs
 */
record MemoryFault(int signal, boolean isDeferred, long stackPointer, long instructionPointer) {
  /** Bounds the stack that a crash handler uses. */
  private static final int MAX_HANDLER_STACK_BYTES = 64 << 10;

  static MemoryFault fromRegisters(int signal, boolean isDeferred, Tracee tracee) {
    tracee.loadRegisters();
    return new MemoryFault(
        signal, isDeferred, tracee.registers.getValue(RSP), tracee.registers.getValue(RIP));
  }

  /** Returns whether the stopped {@code tracee} is still in the handler of this fault. */
  boolean isBeingHandled(Tracee tracee) {
    return (!isDeferred || isBlocked(tracee.getSignalMask())) && hasSignalFrame(tracee);
  }

  /** The C library also blocks all signals to create a thread, but then its real-time ones too. */
  private boolean isBlocked(long mask) {
    return (mask & Signals.getBit(signal)) != 0 && (mask & Signals.getBit(Signals.SIGRTMIN)) == 0;
  }

  /** The kernel saves both registers side by side, above the frames of the handler. */
  private boolean hasSignalFrame(Tracee tracee) {
    tracee.loadRegisters();
    ByteBuffer stack =
        tracee.memory.readAvailableBytes(
            tracee.registers.getValue(RSP) & -Long.BYTES, MAX_HANDLER_STACK_BYTES);
    for (int offset = 0; offset + 2 * Long.BYTES <= stack.limit(); offset += Long.BYTES) {
      if (stack.getLong(offset) == stackPointer
          && stack.getLong(offset + Long.BYTES) == instructionPointer) {
        return true;
      }
    }
    return false;
  }
}
