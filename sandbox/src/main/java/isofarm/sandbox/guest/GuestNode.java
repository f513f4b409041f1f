package isofarm.sandbox.guest;

import isofarm.sandbox.schedule.Choices;
import isofarm.sandbox.schedule.Scheduler;
import isofarm.sandbox.time.NodeClock;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/** The processes that one command has started, and the state that they share. */
public final class GuestNode {
  public final int number;
  public final NodeClock clock;
  public final Scheduler.Group group;
  public final List<GuestProcess> processes = new ArrayList<>();
  final Choices choices;
  int startCount;
  OptionalInt exitCode = OptionalInt.empty();

  public GuestNode(Machine machine, int number) {
    this.number = number;
    clock = new NodeClock(machine.clock);
    group = machine.scheduler.createGroup();
    choices = machine.choices;
  }

  /** Returns the exit code of the first process of the last start. */
  public OptionalInt getExitCode() {
    return exitCode;
  }

  /** Steps the wall clock, which moves every deadline that refers to it. */
  public void setClockOffset(long offset) {
    long distance = NodeClock.BOOT_WALL_TIME + offset - clock.getWallOffset();
    clock.stepWallClock(distance);
    for (GuestProcess process : processes) {
      for (GuestThread thread : process.threads) {
        if (thread.hasPendingCall && thread.isWallDeadline) {
          thread.deadline -= distance;
          thread.wakeTask();
        }
      }
    }
  }
}
