package isofarm.sandbox.call;

import static isofarm.sandbox.guest.IpcObjects.IPC_RMID;
import static isofarm.sandbox.linux.Syscall.SHMCTL;
import static isofarm.sandbox.linux.Syscall.SHMDT;
import static isofarm.sandbox.linux.Syscall.SHMGET;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.IpcObjects;
import isofarm.sandbox.guest.Machine;

/** System V shared memory, whose ids must repeat after the restore of a snapshot. */
final class SegmentCalls {

  private final Machine machine;
  private final IpcObjects objects;

  SegmentCalls(Machine machine) {
    this.machine = machine;
    objects = machine.ipcObjects;
  }

  void registerHandlers(CallTable table) {
    table.addHandler(this::getSegment, SHMGET);
    table.addHandler(this::controlSegment, SHMCTL);
    table.addKernelCalls(SHMDT);
  }

  private long getSegment(GuestThread thread) {
    machine.init.ids.setNextSegmentId(objects.nextSegmentId);
    long id = thread.executeCall();
    if (id >= 0 && !objects.segments.containsKey((int) id)) {
      objects.segments.put(
          (int) id,
          new IpcObjects.Segment(
              thread.getArgument(0),
              thread.getArgument(1),
              thread.getArgument(2),
              thread.process.node.number));
      objects.nextSegmentId = (int) id + 1;
    }
    return id;
  }

  private long controlSegment(GuestThread thread) {
    long result = thread.executeCall();
    if (result == 0 && thread.getIntArgument(1) == IPC_RMID) {
      objects.segments.remove(thread.getIntArgument(0));
    }
    return result;
  }
}
