package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.BLOCKED;
import static isofarm.sandbox.call.CallHandler.BUSY;
import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.EPERM;
import static isofarm.sandbox.linux.Signals.SIGALRM;
import static isofarm.sandbox.linux.Signals.SIGKILL;
import static isofarm.sandbox.linux.Signals.SIGRTMAX;
import static isofarm.sandbox.linux.Signals.SIGSTOP;
import static isofarm.sandbox.linux.Syscall.ADJTIMEX;
import static isofarm.sandbox.linux.Syscall.ALARM;
import static isofarm.sandbox.linux.Syscall.CLOCK_ADJTIME;
import static isofarm.sandbox.linux.Syscall.CLOCK_GETRES;
import static isofarm.sandbox.linux.Syscall.CLOCK_GETTIME;
import static isofarm.sandbox.linux.Syscall.CLOCK_NANOSLEEP;
import static isofarm.sandbox.linux.Syscall.CLOCK_SETTIME;
import static isofarm.sandbox.linux.Syscall.GETITIMER;
import static isofarm.sandbox.linux.Syscall.GETTIMEOFDAY;
import static isofarm.sandbox.linux.Syscall.NANOSLEEP;
import static isofarm.sandbox.linux.Syscall.SETITIMER;
import static isofarm.sandbox.linux.Syscall.SETTIMEOFDAY;
import static isofarm.sandbox.linux.Syscall.TIME;
import static isofarm.sandbox.linux.Syscall.TIMERFD_CREATE;
import static isofarm.sandbox.linux.Syscall.TIMERFD_GETTIME;
import static isofarm.sandbox.linux.Syscall.TIMERFD_SETTIME;
import static isofarm.sandbox.linux.Syscall.TIMER_CREATE;
import static isofarm.sandbox.linux.Syscall.TIMER_DELETE;
import static isofarm.sandbox.linux.Syscall.TIMER_GETOVERRUN;
import static isofarm.sandbox.linux.Syscall.TIMER_GETTIME;
import static isofarm.sandbox.linux.Syscall.TIMER_SETTIME;
import static isofarm.sandbox.linux.Syscall.TIMES;
import static isofarm.sandbox.time.Nanos.MILLISECOND;
import static isofarm.sandbox.time.Nanos.SECOND;

import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.file.TimerFile;
import isofarm.sandbox.file.VirtualFile;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.guest.TimerSignal;
import isofarm.sandbox.linux.ErrnoException;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.time.IntervalTimer;
import isofarm.sandbox.time.Nanos;
import isofarm.sandbox.time.NodeClock;
import java.nio.ByteBuffer;

/** Clocks, sleeps and timers. */
final class TimeCalls {
  private static final int TIMER_ABSTIME = 1;
  private static final int TFD_TIMER_CANCEL_ON_SET = 2;
  private static final int ITIMER_REAL = 0;
  private static final int CPUCLOCK_PERTHREAD_MASK = 4;
  private static final int SIGEV_NONE = 1;
  private static final int SIGEV_THREAD_ID = 4;

  private static final int TIMEX_SIZE = 208;
  private static final int TIMEX_TIME_OFFSET = 72;
  private static final long CLOCK_TICK = 10 * MILLISECOND;

  /** Linux's default. Without it, the monitor thread of Go wakes every 20 µs, and not every 70. */
  private static final long TIMER_SLACK = 50 * Nanos.MICROSECOND;

  /** The slack would hardly change the cost of a longer sleep. */
  private static final long MAX_SLACKED_SLEEP = MILLISECOND;

  private final Machine machine;

  TimeCalls(Machine machine) {
    this.machine = machine;
  }

  void registerHandlers(CallTable table) {
    table.addHandler(this::readClock, CLOCK_GETTIME);
    table.addHandler(
        thread -> writeClock(thread, TimeFormat.TIMEVAL, NodeClock.CLOCK_REALTIME, 0),
        GETTIMEOFDAY);
    table.addHandler(TimeCalls::getSeconds, TIME);
    table.addHandler(TimeCalls::getResolution, CLOCK_GETRES);
    table.addHandler(TimeCalls::getClockTicks, TIMES);
    table.addHandler(thread -> -EPERM, CLOCK_SETTIME, SETTIMEOFDAY);
    table.addHandler(thread -> getClockState(thread, thread.getArgument(0)), ADJTIMEX);
    table.addHandler(thread -> getClockState(thread, thread.getArgument(1)), CLOCK_ADJTIME);
    table.addHandler(thread -> sleepThread(thread, NodeClock.CLOCK_MONOTONIC, 0, 0), NANOSLEEP);
    table.addHandler(
        thread -> sleepThread(thread, thread.getIntArgument(0), thread.getIntArgument(1), 2),
        CLOCK_NANOSLEEP);
    table.addHandler(TimeCalls::setAlarm, ALARM);
    table.addHandler(
        thread ->
            exchangeTime(
                thread,
                getProcessTimer(thread),
                TimeFormat.TIMEVAL,
                thread.getArgument(1),
                false,
                2),
        SETITIMER);
    table.addHandler(
        thread -> exchangeTime(thread, getProcessTimer(thread), TimeFormat.TIMEVAL, 0, false, 1),
        GETITIMER);
    table.addHandler(this::createTimer, TIMER_CREATE);
    table.addHandler(thread -> setTime(thread, getTimer(thread)), TIMER_SETTIME);
    table.addHandler(thread -> getTime(thread, getTimer(thread)), TIMER_GETTIME);
    table.addHandler(TimeCalls::getOverrunCount, TIMER_GETOVERRUN);
    table.addHandler(TimeCalls::deleteTimer, TIMER_DELETE);
    table.addHandler(TimeCalls::createTimerFile, TIMERFD_CREATE);
    table.addHandler(TimeCalls::setTimerFile, TIMERFD_SETTIME);
    table.addHandler(
        thread ->
            thread.findFile() instanceof TimerFile file
                ? getTime(thread, file.timer)
                : PASS_THROUGH,
        TIMERFD_GETTIME);
  }

  private long readClock(GuestThread thread) {
    int clockId = thread.getIntArgument(0);
    if (!NodeClock.isCpuClock(clockId)) {
      return writeClock(thread, TimeFormat.TIMESPEC, clockId, 1);
    }
    // A negative id has the complement of a thread's or process's id above three bits of its kind.
    int id = clockId < 0 ? ~(clockId >> 3) : 0;
    boolean isThreadClock =
        clockId < 0
            ? (clockId & CPUCLOCK_PERTHREAD_MASK) != 0
            : clockId == NodeClock.CLOCK_THREAD_CPUTIME_ID;
    long cpuTime;
    if (isThreadClock) {
      GuestThread owner = id == 0 ? thread : machine.processes.findThread(id);
      cpuTime = owner == null ? -1 : owner.cpuTime;
    } else {
      GuestProcess owner = id == 0 ? thread.process : machine.processes.findProcess(id);
      cpuTime = owner == null ? -1 : owner.cpuTime;
    }
    if (cpuTime < 0) {
      return -EINVAL;
    }
    TimeFormat.TIMESPEC.writeNanos(thread, thread.getArgument(1), cpuTime);
    return 0;
  }

  private static long writeClock(
      GuestThread thread, TimeFormat format, int clockId, int argumentIndex) {
    format.writeNanos(
        thread, thread.getArgument(argumentIndex), thread.process.node.clock.getValue(clockId));
    return 0;
  }

  private static long getSeconds(GuestThread thread) {
    long seconds = thread.process.node.clock.getValue(NodeClock.CLOCK_REALTIME) / SECOND;
    if (thread.getArgument(0) != 0) {
      thread.memory.writeLongs(thread.getArgument(0), seconds);
    }
    return seconds;
  }

  /** Fills a struct timex for a synchronized clock without any error. */
  private static long getClockState(GuestThread thread, long address) {
    if (thread.memory.readInt(address) != 0) {
      return -EPERM;
    }
    thread.memory.writeZeros(address, TIMEX_SIZE);
    TimeFormat.TIMEVAL.writeNanos(
        thread,
        address + TIMEX_TIME_OFFSET,
        thread.process.node.clock.getValue(NodeClock.CLOCK_REALTIME));
    return 0;
  }

  private static long getResolution(GuestThread thread) {
    TimeFormat.TIMESPEC.writeNanos(thread, thread.getArgument(1), 1);
    return 0;
  }

  /** Timer calibration loops call times(2) until its result changes, so it takes 1 ms. */
  private static long getClockTicks(GuestThread thread) {
    if (!thread.isRetry) {
      thread.setTimeout(MILLISECOND);
    }
    if (!thread.isTimedOut()) {
      return BUSY;
    }
    thread.memory.writeZeros(thread.getArgument(0), 32);
    return thread.process.node.clock.getValue(NodeClock.CLOCK_MONOTONIC) / CLOCK_TICK;
  }

  private static long sleepThread(GuestThread thread, int clockId, int flags, int requestIndex) {
    long requestAddress = thread.getArgument(requestIndex);
    boolean isAbsolute = (flags & TIMER_ABSTIME) != 0;
    if (!thread.isRetry && isAbsolute) {
      thread.setDeadline(clockId, TimeFormat.TIMESPEC.readNanos(thread, requestAddress));
    } else if (!thread.isRetry) {
      long duration = TimeFormat.TIMESPEC.readNanos(thread, requestAddress);
      thread.setTimeout(
          duration < MAX_SLACKED_SLEEP && duration > 0 ? duration + TIMER_SLACK : duration);
    }
    if (thread.isTimedOut()) {
      return 0;
    } else if (!isAbsolute && thread.process.signals.findDeliverableSignal(thread) != 0) {
      TimeFormat.TIMESPEC.writeNanos(
          thread, thread.getArgument(requestIndex + 1), thread.deadline - thread.getTime());
    }
    return BLOCKED;
  }

  private static long setAlarm(GuestThread thread) {
    long remaining = thread.process.alarmTimer.getRemainingTime();
    thread.process.alarmTimer.setTime(
        Integer.toUnsignedLong(thread.getIntArgument(0)) * SECOND, 0, false);
    return remaining == 0 ? 0 : Math.max(1, (remaining + SECOND / 2) / SECOND);
  }

  /** The profiling timers count CPU time, and so never expire. */
  private static IntervalTimer getProcessTimer(GuestThread thread) {
    return thread.getIntArgument(0) == ITIMER_REAL
        ? thread.process.alarmTimer
        : new IntervalTimer(
            thread.process.node.clock, NodeClock.CLOCK_PROCESS_CPUTIME_ID, () -> {});
  }

  private static long setTime(GuestThread thread, IntervalTimer timer) {
    boolean isAbsolute = (thread.getIntArgument(1) & TIMER_ABSTIME) != 0;
    return exchangeTime(thread, timer, TimeFormat.TIMESPEC, thread.getArgument(2), isAbsolute, 3);
  }

  private static long getTime(GuestThread thread, IntervalTimer timer) {
    return exchangeTime(thread, timer, TimeFormat.TIMESPEC, 0, false, 1);
  }

  /** Sets the interval and value at {@code newAddress} unless it is null, and returns the old. */
  private static long exchangeTime(
      GuestThread thread,
      IntervalTimer timer,
      TimeFormat format,
      long newAddress,
      boolean isAbsolute,
      int oldIndex) {
    long oldInterval = timer.getInterval();
    long oldValue = timer.getRemainingTime();
    if (newAddress != 0) {
      timer.setTime(
          format.readNanos(thread, newAddress + TimeFormat.SIZE),
          format.readNanos(thread, newAddress),
          isAbsolute);
    }
    long oldAddress = thread.getArgument(oldIndex);
    if (oldAddress != 0) {
      format.writeNanos(thread, oldAddress, oldInterval);
      format.writeNanos(thread, oldAddress + TimeFormat.SIZE, oldValue);
    }
    return 0;
  }

  private long createTimer(GuestThread thread) {
    GuestProcess process = thread.process;
    int id = process.timerCount;
    // A struct sigevent: the value, the signal, the kind of notification and the thread id.
    ByteBuffer event =
        thread.getArgument(1) == 0
            ? Libc.createStructure(20).putLong(0, id).putInt(8, SIGALRM)
            : thread.memory.readStructure(thread.getArgument(1), 20);
    int signal = event.getInt(8);
    int kind = event.getInt(12);
    GuestThread receiver =
        kind == SIGEV_THREAD_ID ? machine.processes.findThread(event.getInt(16)) : null;
    if ((kind != SIGEV_NONE && (signal < 1 || signal > SIGRTMAX))
        || (kind == SIGEV_THREAD_ID && !process.threads.contains(receiver))) {
      return -EINVAL;
    } else if (signal == SIGKILL || signal == SIGSTOP) {
      throw new UnsupportedTargetException("a timer with signal " + signal);
    }
    thread.memory.writeInt(thread.getArgument(2), id);
    Runnable action = () -> {};
    if (kind != SIGEV_NONE) {
      TimerSignal timerSignal =
          new TimerSignal(machine.tracer, process, receiver, signal, id, event.getLong(0));
      process.timerSignals.put(id, timerSignal);
      action = timerSignal::queueSignal;
    }
    process.timers.put(id, new IntervalTimer(process.node.clock, thread.getIntArgument(0), action));
    process.timerCount++;
    return 0;
  }

  private static IntervalTimer getTimer(GuestThread thread) {
    IntervalTimer timer = thread.process.timers.get(thread.getIntArgument(0));
    if (timer == null) {
      throw new ErrnoException(EINVAL);
    }
    return timer;
  }

  private static long getOverrunCount(GuestThread thread) {
    var unused = getTimer(thread);
    TimerSignal signal = thread.process.timerSignals.get(thread.getIntArgument(0));
    return signal == null ? 0 : signal.getOverrunCount();
  }

  private static long deleteTimer(GuestThread thread) {
    getTimer(thread).disarmTimer();
    thread.process.timers.remove(thread.getIntArgument(0));
    thread.process.timerSignals.remove(thread.getIntArgument(0));
    return 0;
  }

  private static long createTimerFile(GuestThread thread) {
    VirtualFile file = new TimerFile(thread.process.node.clock, thread.getIntArgument(0));
    return DescriptorCalls.installFile(
        thread, thread.executeCall(), file, thread.getIntArgument(1));
  }

  private static long setTimerFile(GuestThread thread) {
    if (!(thread.findFile() instanceof TimerFile file)) {
      return PASS_THROUGH;
    } else if ((thread.getIntArgument(1) & TFD_TIMER_CANCEL_ON_SET) != 0) {
      throw new UnsupportedTargetException("TFD_TIMER_CANCEL_ON_SET");
    }
    file.discardExpirations();
    return setTime(thread, file.timer);
  }
}
