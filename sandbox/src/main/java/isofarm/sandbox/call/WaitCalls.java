package isofarm.sandbox.call;

import static isofarm.sandbox.linux.Syscall.WAIT4;
import static isofarm.sandbox.linux.Syscall.WAITID;

import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.WaitStatus;
import isofarm.sandbox.namespace.InitProcess;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * wait4 and waitid. The kernel answers them, except for the children that a snapshot has restored.
 */
final class WaitCalls {
  private static final int WNOHANG = 1;
  private static final int WEXITED = 4;
  private static final int WNOWAIT = 0x1000000;
  private static final int P_ALL = 0;
  private static final int P_PID = 1;
  private static final int ECHILD = 10;

  /** The part of a siginfo_t that waitid writes. */
  private static final int INFORMATION_SIZE = 28;

  private WaitCalls() {}

  static void registerHandlers(CallTable table) {
    table.addHandler(WaitCalls::waitForStatus, WAIT4);
    table.addHandler(WaitCalls::waitForInformation, WAITID);
  }

  private static long waitForStatus(GuestThread thread) {
    int options = thread.getIntArgument(2);
    Map<GuestProcess, Integer> exitedChildren = thread.process.exitedChildren;
    GuestProcess child = findRestoredChild(thread.process, thread.getIntArgument(0));
    Integer status = child == null ? null : exitedChildren.remove(child);
    long pid;
    if (child != null && status != null) {
      pid = child.pid;
      if (thread.getArgument(1) != 0) {
        thread.memory.writeInt(thread.getArgument(1), status);
      }
    } else {
      pid =
          thread.executeCall(
              WAIT4, thread.getArgument(0), thread.getArgument(1), options | WNOHANG, 0);
      pid = pid == -ECHILD && child != null ? 0 : pid;
    }
    thread.memory.writeZeros(pid > 0 ? thread.getArgument(3) : 0, MachineCalls.RUSAGE_SIZE);
    return pid == 0 && (options & WNOHANG) == 0 ? waitForChild(thread) : pid;
  }

  private static long waitForInformation(GuestThread thread) {
    int type = thread.getIntArgument(0);
    int id = thread.getIntArgument(1);
    int options = thread.getIntArgument(3);
    long information =
        thread.getArgument(2) == 0 ? SharedPage.SCRATCH_ADDRESS : thread.getArgument(2);
    GuestProcess child =
        findRestoredChild(thread.process, type == P_ALL ? -1 : type == P_PID ? id : -id);
    Integer status =
        child == null || (options & WEXITED) == 0 ? null : thread.process.exitedChildren.get(child);
    long result = 0;
    if (child != null && status != null) {
      thread.memory.writeBytes(
          information,
          WaitStatus.encodeInformation(child.pid, InitProcess.GUEST_USER_ID, status),
          0,
          INFORMATION_SIZE);
      if ((options & WNOWAIT) == 0) {
        thread.process.exitedChildren.remove(child);
      }
    } else {
      result = thread.executeCall(WAITID, type, id, information, options | WNOHANG, 0);
      result = result == -ECHILD && child != null ? 0 : result;
    }
    if (result == 0
        && (options & WNOHANG) == 0
        && thread.memory.readInt(information + 16 /* si_pid */) == 0) {
      return waitForChild(thread);
    }
    thread.memory.writeZeros(thread.getArgument(4), MachineCalls.RUSAGE_SIZE);
    return result;
  }

  /**
   * {@code pid} is the argument of wait4. The kernel too prefers the oldest child that has exited.
   */
  private static @Nullable GuestProcess findRestoredChild(GuestProcess parent, int pid) {
    return parent
        .listRestoredChildren()
        .filter(
            child ->
                pid > 0
                    ? child.pid == pid
                    : pid == -1 || child.groupId == (pid == 0 ? parent.groupId : -pid))
        .findFirst()
        .orElse(null);
  }

  private static long waitForChild(GuestThread thread) {
    thread.process.childWaiters.addTask(thread);
    return CallHandler.BLOCKED;
  }
}
