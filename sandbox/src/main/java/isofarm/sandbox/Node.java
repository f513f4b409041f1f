package isofarm.sandbox;

import static isofarm.sandbox.linux.Signals.SIGRTMAX;

import isofarm.sandbox.core.CoreFile;
import isofarm.sandbox.core.CoreThread;
import isofarm.sandbox.disk.Disk;
import isofarm.sandbox.guest.GuestNode;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Output;
import isofarm.sandbox.linux.Signals;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/** A command and the processes that it starts. */
public final class Node {
  private final Supervisor supervisor;
  private final TracerThread tracerThread;
  private final GuestNode guest;
  private final NodeOptions options;

  Node(Supervisor supervisor, TracerThread tracerThread, GuestNode guest, NodeOptions options) {
    this.supervisor = supervisor;
    this.tracerThread = tracerThread;
    this.guest = guest;
    this.options = options;
  }

  public int getNumber() {
    return guest.number;
  }

  /**
   * Starts or restarts the command. It executes nothing before the sandbox runs.
   *
   * @throws IOException if the program or the working directory does not exist
   */
  public void start() throws IOException {
    if (isRunning()) {
      throw new IllegalStateException("node " + guest.number + " is already running");
    }
    if (guest.disk != null) {

      guest.disk.recoverFiles();
      if (guest.rebootCount != guest.disk.getLossCount()) {
        guest.rebootCount = guest.disk.getLossCount();
        tracerThread.runAction(() -> supervisor.machine.rebootNode(guest));
      }
    }
    tracerThread.runAction(() -> supervisor.startNode(guest, options));
  }

  /** Kills all processes of the node, and ends a pause. */
  public void kill() {
    guest.deferKill(0, Set.of());
    tracerThread.runUnchecked(() -> supervisor.killNode(guest));
  }

  /**
   * Kills the node at its first scheduling point after {@code outputCount} further outputs:
   * messages to other nodes or to clients, and changes of its files. {@link #kill} cancels that.
   */
  public void killAfterOutputs(int outputCount) {
    killAfterOutputs(outputCount, Set.of(Output.values()));
  }

  /** Like {@link #killAfterOutputs(int)}, but counts only {@code outputs}. */
  public void killAfterOutputs(int outputCount, Set<Output> outputs) {
    guest.deferKill(outputCount, outputs);
  }

  /** Puts {@code guestDirectory}, which must exist, on a modeled disk. Precedes the first start. */
  public Disk attachDisk(Path guestDirectory) throws IOException {
    Disk disk =
        new Disk(
            guestDirectory,
            supervisor.machine.init.getHostPath(guestDirectory),
            supervisor.machine.clock,
            () ->
                guest.processes.stream().map(each -> each.threads.get(0).tracee.hostTid).toList());
    guest.disk = disk;
    return disk;
  }

  /** Whether {@link #killAfterOutputs} has taken effect since the last {@link #kill}. */
  public boolean hasReachedKill() {
    return guest.hasReachedKill();
  }

  /** Sends {@code signal} to the first process, if that is running. */
  public void sendSignal(int signal) {
    if (signal < 1 || signal > SIGRTMAX || Signals.isStopSignal(signal)) {
      throw new IllegalArgumentException("signal " + signal + " is invalid or stops a process");
    }
    tracerThread.runUnchecked(() -> supervisor.signalNode(guest, signal));
  }

  /** Stops all threads. Time passes, and the node's sockets accept connections and data. */
  public void pause() {
    guest.group.setPaused(true);
  }

  public void resume() {
    guest.group.setPaused(false);
  }

  /** Whether any process of the node exists. */
  public boolean isRunning() {
    return !guest.processes.isEmpty();
  }

  /** Returns the exit code of the first process of the last start, or 128 + its fatal signal. */
  public OptionalInt getExitCode() {
    return guest.getExitCode();
  }

  /** See {@link GuestNode#getFaultSignal}. */
  public int getFaultSignal() {
    return guest.getFaultSignal();
  }

  /** Writes a core file of each process, as {@link CoreFile#writeCore} does. No guest notices. */
  public List<CoreFile> writeCores(Path directory, String prefix) throws IOException {
    List<CoreFile> files = new ArrayList<>();
    tracerThread.runAction(
        () -> {
          for (GuestProcess process : guest.processes) {
            List<CoreThread> threads = process.threads.stream().map(Node::readRegisters).toList();
            int hostTid = process.threads.get(0).tracee.hostTid;
            files.add(CoreFile.writeCore(directory, prefix, hostTid, process.pid, threads));
          }
        });
    return files;
  }

  private static CoreThread readRegisters(GuestThread thread) {
    return new CoreThread(
        thread.tid,
        thread.tracee.registers.copyValues(),
        thread.tracee.readFloatRegisters(CoreThread.FLOAT_REGISTERS_SIZE));
  }

  /** Steps the node's wall clock to the instance's plus {@code nanos}, also for later starts. */
  public void setClockOffset(long nanos) {
    guest.setClockOffset(nanos);
  }
}
