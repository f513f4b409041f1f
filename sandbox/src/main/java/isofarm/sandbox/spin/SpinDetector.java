package isofarm.sandbox.spin;

import static isofarm.sandbox.linux.Registers.RAX;
import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Registers.RSP;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.Errno;
import isofarm.sandbox.linux.Tracee;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides at each probe, which comes after about 60 ms of CPU time without a stop, whether a thread
 * spins. It single-steps the thread, which the thread cannot observe.
 *
 * <p>A loop is a spin if three consecutive probes find the same sign of one: a PAUSE instruction,
 * or a cycle of equal registers. One probe is not enough, because a finite loop may keep its
 * counter in memory. Any other code is taken for a spin after {@link #MAX_PROBE_COUNT} probes;
 * {@link EndlessLoops} ends the run if that was wrong.
 */
public final class SpinDetector {
  private static final int SHORT_STEP_COUNT = 100;
  private static final int LONG_STEP_COUNT = 5000;
  private static final int CONFIRMING_PROBE_COUNT = 3;
  private static final int MAX_PROBE_COUNT = 30;
  private static final int PAUSE_OPCODE = 0x90f3;
  private static final int PUSHF_OPCODE = 0x9c;
  private static final int REP_PREFIX = 0xf3;
  private static final int REPNE_PREFIX = 0xf2;

  /** The state before one instruction. */
  private record Step(ByteBuffer registers, int opcode) {
    long getAddress() {
      return registers.getLong(RIP);
    }

    long getStackPointer() {
      return registers.getLong(RSP);
    }

    boolean hasOpcode(int twoBytes) {
      return (opcode & 0xffff) == twoBytes;
    }

    boolean hasFirstByte(int value) {
      return (opcode & 0xff) == value;
    }
  }

  private record BackwardJump(long address, long stackPointer, long distance) {}

  private final Breakpoints breakpoints;
  private int probeCount;
  private int signCount;
  private @Nullable Object lastSign;

  public SpinDetector(Breakpoints breakpoints) {
    this.breakpoints = breakpoints;
  }

  /** Called before a thread is resumed from a scheduling point. */
  public void resetProbes() {
    probeCount = 0;
    lastSign = null;
  }

  /** Called when {@code thread} has stopped for a probe. May add a yield point on its path. */
  public void probeThread(GuestThread thread) {
    probeCount++;
    Object sign = findSign(stepThread(thread, SHORT_STEP_COUNT));
    signCount = sign == null ? 0 : sign.equals(lastSign) ? signCount + 1 : 1;
    lastSign = sign;
    if (signCount >= CONFIRMING_PROBE_COUNT || probeCount >= MAX_PROBE_COUNT) {
      // An outer loop may appear only in a long sample.
      Long address = chooseAddress(stepThread(thread, LONG_STEP_COUNT));
      if (address != null) {
        breakpoints.learnPoint(thread, address);
        resetProbes();
      }
    }
  }

  /** Ends before an instruction that must not be single-stepped, and at a fault. */
  private static List<Step> stepThread(GuestThread thread, int maxCount) {
    Tracee tracee = thread.tracee;
    List<Step> steps = new ArrayList<>();
    tracee.loadRegisters();
    // In an interrupted system call, the next step would restart that call.
    boolean canStep = thread.getCallNumber() < 0 || !Errno.isError(tracee.registers.getValue(RAX));
    while (canStep && steps.size() < maxCount) {
      long address = tracee.registers.getValue(RIP);
      Step step = new Step(tracee.registers.copyValues(), thread.memory.readIntOrZero(address));
      steps.add(step);
      canStep =
          !step.hasOpcode(Tracee.SYSCALL_OPCODE)
              && !step.hasFirstByte(Tracee.INT3_OPCODE)
              && !step.hasFirstByte(PUSHF_OPCODE)
              && !thread.process.hardwareBreakpoints.contains(address)
              && tracee.stepInstruction();
    }
    return steps;
  }

  /** Returns a value that is equal for all samples of one spin loop, or null. */
  private static @Nullable Object findSign(List<Step> steps) {
    Optional<Long> pauseAddress =
        steps.stream()
            .filter(step -> step.hasOpcode(PAUSE_OPCODE))
            .map(Step::getAddress)
            .min(Long::compare);
    if (pauseAddress.isPresent()) {
      return pauseAddress.get();
    }
    for (int end = 1; end < steps.size(); end++) {
      int start = steps.indexOf(steps.get(end));
      if (start < end) {
        return Collections.min(
            steps.subList(start, end), Comparator.comparingLong(Step::getAddress));
      }
    }
    return null;
  }

  /**
   * Chooses the longest backward jump of the outermost frame, which runs only while looping. In a
   * loop of untraced system calls, chooses the instruction after one.
   */
  private static @Nullable Long chooseAddress(List<Step> steps) {
    List<BackwardJump> jumps = new ArrayList<>();
    for (int index = 0; index < steps.size(); index++) {
      Step source = steps.get(index);
      if (source.hasOpcode(Tracee.SYSCALL_OPCODE)) {
        return source.getAddress() + Tracee.SYSCALL_LENGTH;
      } else if (index + 1 < steps.size()
          && !source.hasFirstByte(REP_PREFIX)
          && !source.hasFirstByte(REPNE_PREFIX)) {
        Step destination = steps.get(index + 1);
        long distance = source.getAddress() - destination.getAddress();
        if (distance >= 0 && source.getStackPointer() == destination.getStackPointer()) {
          jumps.add(new BackwardJump(source.getAddress(), source.getStackPointer(), distance));
        }
      }
    }
    return jumps.stream()
        .max(
            Comparator.comparingLong(BackwardJump::stackPointer)
                .thenComparingLong(BackwardJump::distance))
        .map(BackwardJump::address)
        .orElse(null);
  }
}
