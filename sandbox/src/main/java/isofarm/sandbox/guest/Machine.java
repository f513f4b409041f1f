package isofarm.sandbox.guest;

import isofarm.sandbox.file.WatchFile;
import isofarm.sandbox.linux.Tracer;
import isofarm.sandbox.namespace.InitProcess;
import isofarm.sandbox.network.Network;
import isofarm.sandbox.schedule.Choices;
import isofarm.sandbox.schedule.Scheduler;
import isofarm.sandbox.time.Nanos;
import isofarm.sandbox.time.VirtualClock;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The state of one instance. */
public final class Machine {
  private static final long REBOOT_DOWNTIME = 60 * Nanos.SECOND;

  public final Tracer tracer;
  public final InitProcess init;
  public final SharedPage sharedPage;
  public final SocketBuffer socketBuffer;
  public final Trace trace;
  public final Choices choices;

  /** The number of processors that guests see. */
  public final int cpuCount;

  public final VirtualClock clock = new VirtualClock();
  public final Scheduler scheduler = new Scheduler(clock);
  public final FutexTable futexes;
  public final ProcessTable processes;
  public final Set<WatchFile> watchFiles = new LinkedHashSet<>();
  public final Refusals refusals = new Refusals();
  public final List<GuestNode> nodes = new ArrayList<>();
  public final InodeNumbers inodeNumbers = new InodeNumbers();
  public final IpcObjects ipcObjects = new IpcObjects();

  /**
   * The host's inode numbers of the files that have had a shared mapping, whose stores change no
   * timestamp.
   */
  public final Set<Long> mappedInodes = new HashSet<>();

  /**
   * Learns the inode number of a file before a guest locks one of its descriptions. Null without a
   * snapshot.
   */
  public @Nullable LongConsumer lockListener;

  public final Network network;

  /** How much later than the default the wall clocks of new nodes start. */
  public long wallClockOffset;

  /** See {@link isofarm.sandbox.Sandbox#useOlderBehavior}. */
  public boolean usesOlderBehavior;

  /** The nodes whose deferred kill is due. The supervisor kills them before any thread runs. */
  public final Queue<GuestNode> nodesToKill = new ArrayDeque<>();

  public Machine(Tracer tracer, InitProcess init, Trace trace, long seed, int cpuCount)
      throws IOException {
    this.tracer = tracer;
    this.init = init;
    this.trace = trace;
    this.cpuCount = cpuCount;
    choices = new Choices(seed);
    network = new Network(clock, choices);
    sharedPage = new SharedPage(init);
    futexes = new FutexTable(sharedPage);
    processes = new ProcessTable(scheduler, futexes);
    socketBuffer = new SocketBuffer(sharedPage, trace);
  }

  /** Discards what a power loss of {@code node} does not keep, apart from its files on disks. */
  public void rebootNode(GuestNode node) throws IOException {
    ipcObjects.removeObjects(init, node.number);
    node.clock.restartUptime();
    if (nodes.size() == 1) {
      node.clock.restartClocks(REBOOT_DOWNTIME);
    } else if (!usesOlderBehavior) {
      // In a cluster a downtime would be a skew.
      node.clock.restartClocks(0);
    }
  }

  /** Releases the supervisor's mappings, which would keep the instance's tmpfs in memory. */
  public void unmapFiles() {
    sharedPage.unmapFile();
    List.copyOf(watchFiles).forEach(WatchFile::closeFile);
    processes
        .getProcesses()
        .forEach(process -> process.threads.forEach(GuestThread::deleteStateFile));
  }
}
