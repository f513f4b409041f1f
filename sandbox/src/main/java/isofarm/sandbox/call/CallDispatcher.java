package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.BLOCKED;
import static isofarm.sandbox.call.CallHandler.BUSY;
import static isofarm.sandbox.call.CallHandler.DETACHED;
import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.linux.Errno.EAFNOSUPPORT;
import static isofarm.sandbox.linux.Errno.EINTR;
import static isofarm.sandbox.linux.Errno.ENETUNREACH;
import static isofarm.sandbox.linux.Errno.ENOSYS;
import static isofarm.sandbox.linux.Errno.ESOCKTNOSUPPORT;
import static isofarm.sandbox.linux.Syscall.ACCEPT;
import static isofarm.sandbox.linux.Syscall.ACCEPT4;
import static isofarm.sandbox.linux.Syscall.CLOCK_GETTIME;
import static isofarm.sandbox.linux.Syscall.CONNECT;
import static isofarm.sandbox.linux.Syscall.FADVISE64;
import static isofarm.sandbox.linux.Syscall.FCNTL;
import static isofarm.sandbox.linux.Syscall.FLOCK;
import static isofarm.sandbox.linux.Syscall.FUTEX;
import static isofarm.sandbox.linux.Syscall.GETTIMEOFDAY;
import static isofarm.sandbox.linux.Syscall.MADVISE;
import static isofarm.sandbox.linux.Syscall.READ;
import static isofarm.sandbox.linux.Syscall.READV;
import static isofarm.sandbox.linux.Syscall.RECVFROM;
import static isofarm.sandbox.linux.Syscall.RECVMMSG;
import static isofarm.sandbox.linux.Syscall.RECVMSG;
import static isofarm.sandbox.linux.Syscall.RT_SIGRETURN;
import static isofarm.sandbox.linux.Syscall.RT_SIGSUSPEND;
import static isofarm.sandbox.linux.Syscall.SCHED_YIELD;
import static isofarm.sandbox.linux.Syscall.SENDMMSG;
import static isofarm.sandbox.linux.Syscall.SENDMSG;
import static isofarm.sandbox.linux.Syscall.SENDTO;
import static isofarm.sandbox.linux.Syscall.TIME;
import static isofarm.sandbox.linux.Syscall.WAIT4;
import static isofarm.sandbox.linux.Syscall.WAITID;
import static isofarm.sandbox.linux.Syscall.WRITE;
import static isofarm.sandbox.linux.Syscall.WRITEV;
import static isofarm.sandbox.time.Nanos.MICROSECOND;
import static isofarm.sandbox.time.Nanos.NO_DEADLINE;

import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.linux.ErrnoException;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Syscall;
import isofarm.sandbox.preempt.Locations;
import isofarm.sandbox.spin.Breakpoints;
import java.util.EnumSet;
import java.util.Set;

/** Runs the handler of a pending call, and applies its answer to the thread. */
public final class CallDispatcher {
  /** The virtual duration of an intercepted call. */
  private static final long CALL_DURATION = MICROSECOND;

  /** The calls that a handler with SA_RESTART restarts, if they have no timeout. See signal(7). */
  private static final Set<Syscall> RESTARTABLE_CALLS =
      Set.of(
          READ, READV, WRITE, WRITEV, RECVFROM, RECVMSG, RECVMMSG, SENDTO, SENDMSG, SENDMMSG,
          ACCEPT, ACCEPT4, CONNECT, WAIT4, WAITID, FUTEX, FLOCK, FCNTL);

  private static final Set<Syscall> YIELDING_CALLS =
      EnumSet.of(SCHED_YIELD, CLOCK_GETTIME, GETTIMEOFDAY, TIME);

  /** These errors are refusals, whether a handler or the kernel returns them. */
  private static final Set<Long> UNSUPPORTED_RESULTS =
      Set.of((long) -ENOSYS, (long) -EAFNOSUPPORT, (long) -ESOCKTNOSUPPORT, (long) -ENETUNREACH);

  private final Machine machine;
  private final CallTable table = new CallTable();
  private final FileChanges fileChanges;
  private final DiskCalls diskCalls;

  public CallDispatcher(Machine machine, Breakpoints breakpoints, Locations locations) {
    this.machine = machine;
    new DescriptorCalls(machine).registerHandlers(table);

    new FutexCalls(machine).registerHandlers(table);
    new LockCalls(machine).registerHandlers(table);
    new MachineCalls(machine).registerHandlers(table);
    FileTimes times = new FileTimes(machine);
    HostFiles hostFiles = new HostFiles(machine);
    fileChanges = new FileChanges(machine, times);
    new PathCalls(machine, hostFiles).registerHandlers(table);
    new StatusCalls(hostFiles, times, machine.inodeNumbers).registerHandlers(table);
    new WatchCalls(machine).registerHandlers(table);
    AbsentCalls.registerHandlers(table);
    new ProcessCalls(machine, breakpoints, locations).registerHandlers(table);
    WaitCalls.registerHandlers(table);
    new SegmentCalls(machine).registerHandlers(table);
    new SignalCalls(machine).registerHandlers(table);
    new SocketCalls(machine).registerHandlers(table);
    new TimeCalls(machine).registerHandlers(table);
    new TransferCalls(machine).registerHandlers(table);
    diskCalls = DiskCalls.registerHandlers(table);
    StandardErrorCalls.registerHandlers(table);
    PollCalls.registerHandlers(table);
  }

  /** Whether a call that changes a modeled disk has begun and not ended. */
  public boolean hasSuspendedCall() {
    return diskCalls.hasSuspendedCall();
  }

  /**
   * Completes what the previous call has left for the next one, which refers to threads by their
   * host ids.
   */
  public void finishChanges() {
    fileChanges.finishChanges();
  }

  /**
   * Returns true if the call at which {@code thread} has stopped is no scheduling point, and the
   * kernel is to execute it at once.
   */
  public boolean observeCall(GuestThread thread) {
    if (thread.isInCall(RT_SIGRETURN)) {
      thread.recordHandlerReturn();
      return true;
    }
    thread.clearAbandonedFault();
    if (!thread.isInCall(FADVISE64) && !thread.isInCall(MADVISE)) {
      return false;
    }
    CacheCalls.dropPages(thread);
    return true;
  }

  /** Returns true if the thread must be resumed before the next scheduling point. */
  public boolean dispatchCall(GuestThread thread) {
    fileChanges.finishChanges();
    if (AbsentCalls.isNewCall(thread.getCallNumber())) {
      machine.refusals.recordRefusal(thread, "system call " + thread.getCallNumber());
      machine.trace.recordEvent(thread, "absent", thread.getCallNumber());
      machine.clock.advanceTime(CALL_DURATION);
      thread.hasPendingCall = false;
      thread.tracee.completeCall(-ENOSYS);
      return false;
    }
    Syscall call = Syscall.findByNumber(thread.getCallNumber());
    CallHandler handler = call == null ? null : table.findHandler(call);
    if (call == null || handler == null) {
      throw new UnsupportedTargetException(
          "system call " + (call == null ? thread.getCallNumber() : call));
    }
    if (!thread.isRetry) {
      machine.clock.advanceTime(CALL_DURATION);
      thread.cpuTime += CALL_DURATION;
      thread.process.cpuTime += CALL_DURATION;
    }
    long result;
    int signal = 0;
    try {
      fileChanges.prepareChanges(thread, call);
      result = handler.handleCall(thread);
      signal = result == BLOCKED ? thread.process.signals.findDeliverableSignal(thread) : 0;
    } catch (ErrnoException e) {
      result = -e.errno;
    }
    machine.trace.recordCall(thread, call, result);
    if (UNSUPPORTED_RESULTS.contains(result)) {
      machine.refusals.recordRefusal(
          thread, "system call " + call + " (" + Libc.strerror((int) -result) + ")");
    }
    if ((result == BLOCKED && signal == 0) || result == BUSY) {
      thread.isRetry = true;
      machine.scheduler.blockTask(thread, thread.deadline, result == BUSY);
      return false;
    }
    thread.hasPendingCall = false;
    if (call == FUTEX) {
      machine.futexes.removeWaiter(thread);
    }
    if (signal != 0) {
      interruptCall(thread, call, signal);
      return true;
    } else if (result != PASS_THROUGH && result != DETACHED) {
      thread.tracee.completeCall(result);
    }
    if (YIELDING_CALLS.contains(call)) {
      machine.scheduler.yieldTask(thread);
    } else {
      thread.resetYieldCount();
    }
    return result == PASS_THROUGH;
  }

  private void interruptCall(GuestThread thread, Syscall call, int signal) {
    machine.scheduler.cancelWaits(thread);
    if (thread.temporaryMaskAddress != 0) {
      // The kernel swaps the mask, runs the handler, restores the mask and returns EINTR.
      thread.tracee.completeCall(
          thread.executeCall(RT_SIGSUSPEND, thread.temporaryMaskAddress, Long.BYTES));
    } else if (thread.transferredByteCount > 0) {
      thread.tracee.completeCall(thread.transferredByteCount);
    } else if (FutexCalls.isLockCall(thread)
        || (thread.process.signals.getAction(signal).restartsCalls()
            && RESTARTABLE_CALLS.contains(call)
            && thread.deadline == NO_DEADLINE)) {
      thread.tracee.restartCall();
    } else {
      thread.tracee.completeCall(-EINTR);
    }
  }
}
