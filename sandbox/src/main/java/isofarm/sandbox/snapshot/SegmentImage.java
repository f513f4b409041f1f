package isofarm.sandbox.snapshot;

import static isofarm.sandbox.guest.IpcObjects.IPC_RMID;
import static isofarm.sandbox.linux.Syscall.SHMAT;
import static isofarm.sandbox.linux.Syscall.SHMCTL;
import static isofarm.sandbox.linux.Syscall.SHMDT;
import static isofarm.sandbox.linux.Syscall.SHMGET;

import isofarm.sandbox.error.SnapshotException;
import isofarm.sandbox.guest.IpcObjects;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.namespace.InitProcess;
import java.io.IOException;
import java.util.BitSet;

/** A System V segment. It is recreated with its id, because a restarted server may remove it. */
record SegmentImage(int id, IpcObjects.Segment segment, SharedMemoryImage content) {

  static SegmentImage saveSegment(
      InitProcess init, PageStore store, int id, IpcObjects.Segment segment) {
    long address = init.requireCall(SHMAT, id, 0, 0);
    BitSet pages = new BitSet();
    pages.set(0, PageStore.countPages(segment.size()));
    SharedMemoryImage content =
        new SharedMemoryImage(store, init.getMemory(), address, segment.size(), pages);
    init.requireCall(SHMDT, address);
    return new SegmentImage(id, segment, content);
  }

  static void removeSegments(Machine machine) {
    machine
        .ipcObjects
        .segments
        .keySet()
        .forEach(id -> machine.init.requireCall(SHMCTL, id, IPC_RMID, 0));
    machine.ipcObjects.segments.clear();
  }

  void restoreSegment(InitProcess init) throws IOException {
    init.ids.setNextSegmentId(id);
    if (init.requireCall(SHMGET, segment.key(), segment.size(), segment.flags()) != id) {
      throw new SnapshotException(
          "cannot set the id of a System V segment through /proc/sys/kernel/shm_next_id");
    }
    long address = init.requireCall(SHMAT, id, 0, 0);
    content.writeData(init.getMemory(), address);
    init.requireCall(SHMDT, address);
  }
}
