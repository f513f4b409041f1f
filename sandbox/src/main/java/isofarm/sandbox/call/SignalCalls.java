package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.BLOCKED;
import static isofarm.sandbox.call.CallHandler.DETACHED;
import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.file.PollEvents.POLLIN;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.ESRCH;
import static isofarm.sandbox.linux.Signals.SIGKILL;
import static isofarm.sandbox.linux.Signals.SIGRTMAX;
import static isofarm.sandbox.linux.Syscall.KILL;
import static isofarm.sandbox.linux.Syscall.PAUSE;
import static isofarm.sandbox.linux.Syscall.RT_SIGACTION;
import static isofarm.sandbox.linux.Syscall.RT_SIGQUEUEINFO;
import static isofarm.sandbox.linux.Syscall.RT_SIGSUSPEND;
import static isofarm.sandbox.linux.Syscall.RT_SIGTIMEDWAIT;
import static isofarm.sandbox.linux.Syscall.RT_TGSIGQUEUEINFO;
import static isofarm.sandbox.linux.Syscall.SIGNALFD4;
import static isofarm.sandbox.linux.Syscall.TGKILL;
import static isofarm.sandbox.linux.Syscall.TKILL;

import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.guest.ProcessSignals;
import isofarm.sandbox.guest.ProcessTable;
import isofarm.sandbox.guest.SignalFile;
import isofarm.sandbox.guest.TimerSignal;
import isofarm.sandbox.linux.ErrnoException;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Signals;
import java.nio.ByteBuffer;
import java.util.List;

/** The calls that send signals or wait for them. Job control is not supported. */
final class SignalCalls {

  private static final int ACTION_SIZE = 32;

  private final ProcessTable processes;

  SignalCalls(Machine machine) {
    processes = machine.processes;
  }

  void registerHandlers(CallTable table) {
    table.addHandler(SignalCalls::setAction, RT_SIGACTION);
    table.addHandler(this::signalProcesses, KILL, RT_SIGQUEUEINFO);
    table.addHandler(thread -> signalThread(thread, 0), TKILL);
    table.addHandler(thread -> signalThread(thread, 1), TGKILL, RT_TGSIGQUEUEINFO);
    table.addHandler(thread -> BLOCKED, PAUSE);
    table.addHandler(SignalCalls::suspendThread, RT_SIGSUSPEND);
    table.addHandler(SignalCalls::waitForSignal, RT_SIGTIMEDWAIT);
    table.addHandler(SignalCalls::createSignalFile, SIGNALFD4);
  }

  static void requireSupportedSignal(int signal) {
    if (signal < 0 || signal > SIGRTMAX) {
      throw new ErrnoException(EINVAL);
    } else if (Signals.isStopSignal(signal)) {
      throw new UnsupportedTargetException("signal " + signal + ", which stops a process");
    }
  }

  private static long setAction(GuestThread thread) {
    int signal = thread.getIntArgument(0);
    if (thread.getArgument(1) != 0 && signal >= 1 && signal <= SIGRTMAX && signal != SIGKILL) {
      ByteBuffer action = thread.memory.readStructure(thread.getArgument(1), ACTION_SIZE);
      thread.process.signals.setAction(
          signal,
          new ProcessSignals.Action(
              action.getLong(), action.getLong(), action.getLong(), action.getLong()));
    }
    return PASS_THROUGH;
  }

  private long signalProcesses(GuestThread thread) {
    int signal = thread.getIntArgument(1);
    requireSupportedSignal(signal);
    List<GuestProcess> receivers =
        processes.getProcesses().stream()
            .filter(process -> isReceiver(process, thread.getIntArgument(0), thread.process))
            .toList();
    if (signal == SIGKILL && !receivers.isEmpty()) {
      return killProcesses(thread, receivers);
    }
    int pid = thread.getIntArgument(0);
    long result = 0;
    if (pid <= 0 && !receivers.isEmpty() && thread.isInCall(KILL)) {
      // The kernel's groups lack restored processes, and -1 would include their templates.
      receivers.forEach(receiver -> thread.executeCall(KILL, receiver.pid, signal));
    } else if (!receivers.isEmpty() || !hasExitedReceiver(pid, thread.process)) {
      result = pid == -1 ? -ESRCH : thread.executeCall();
    }
    if (result == 0 && signal != 0) {
      receivers.forEach(receiver -> receiver.signals.recordSignal(signal));
    }
    return result;
  }

  /** A signal to a zombie succeeds, also to one that only the supervisor knows. */
  private boolean hasExitedReceiver(int pid, GuestProcess sender) {
    return processes.getProcesses().stream()
        .flatMap(process -> process.exitedChildren.keySet().stream())
        .anyMatch(child -> isReceiver(child, pid, sender));
  }

  private boolean isReceiver(GuestProcess process, int pid, GuestProcess sender) {
    if (pid > 0) {
      return process.pid == pid || process.threads.contains(processes.findThread(pid));
    }
    return pid == -1 ? process != sender : process.groupId == (pid == 0 ? sender.groupId : -pid);
  }

  private long killProcesses(GuestThread thread, List<GuestProcess> receivers) {
    receivers.forEach(processes::killProcess);
    return thread.process.threads.isEmpty() ? DETACHED : 0;
  }

  private long signalThread(GuestThread thread, int tidIndex) {
    GuestThread receiver = processes.findThread(thread.getIntArgument(tidIndex));
    int signal = thread.getIntArgument(tidIndex + 1);
    requireSupportedSignal(signal);
    if (signal == SIGKILL && receiver != null) {
      return killProcesses(thread, List.of(receiver.process));
    }
    long result = thread.executeCall();
    if (result == 0 && signal != 0 && receiver != null) {
      receiver.process.signals.recordSignal(receiver, signal);
    }
    return result;
  }

  private static long suspendThread(GuestThread thread) {
    thread.temporaryMaskAddress = thread.getArgument(0);
    return BLOCKED;
  }

  private static long waitForSignal(GuestThread thread) {
    TimeFormat.TIMESPEC.applyTimeout(thread, thread.getArgument(2));
    ProcessSignals signals = thread.process.signals;
    if ((signals.getPendingSignals(thread) & thread.memory.readLong(thread.getArgument(0))) != 0) {
      long signal = thread.executeCall();
      if (signal > 0) {
        signals.recordRemoval(thread, (int) signal);
        long address = thread.getArgument(1);
        if (address != 0) {
          ByteBuffer information = thread.memory.readStructure(address, TimerSignal.SIGINFO_SIZE);
          TimerSignal.putOverrunCount(thread.process, information);
          thread.memory.writeBytes(address, Libc.getBytes(information));
        }
      }
      return signal;
    } else if (thread.isTimedOut()) {
      return -EAGAIN;
    }
    signals.waiters.addTask(thread);
    return BLOCKED;
  }

  private static long createSignalFile(GuestThread thread) {
    long mask = thread.memory.readLong(thread.getArgument(1));
    long descriptor = thread.executeCall();
    if (descriptor >= 0 && thread.findFile() instanceof SignalFile file) {
      file.mask = mask;
      file.notifyWaiters(POLLIN);
    } else if (descriptor >= 0) {
      DescriptorCalls.installFile(
          thread, descriptor, new SignalFile(thread.process, mask), thread.getIntArgument(3));
    }
    return descriptor;
  }
}
