package isofarm.cli.replay;

import static isofarm.report.table.ControlCharacters.escapeLine;

import isofarm.execution.Release;
import isofarm.execution.replay.Relocation;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.Replayer;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.report.timeline.StepText;
import isofarm.target.Instance;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Waits for the user before each step of the first replay. Later replays run unattended. */
public final class SteppingReplayer implements Replayer, ReplayObserver {
  private final LocalTarget target;
  private boolean isFirstReplay = true;
  private boolean isStepping = true;

  public SteppingReplayer(LocalTarget target) {
    this.target = target;
  }

  @Override
  public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
    if (!isFirstReplay) {
      return target.getReplayer().replaySchedule(schedule, mode);
    }
    isFirstReplay = false;
    try {
      Relocation.PreparedReplay sandboxed =
          new Relocation(target.getPool())
              .startRequiredSandbox(schedule, /* needsRealStart= */ true);
      Instance instance =
          sandboxed != null ? sandboxed.instance() : target.getPool().acquireFreshInstance();
      try {
        System.err.println("Enter releases the next step; c and Enter releases all.");
        return CompletableFuture.completedFuture(
            ScheduleReplay.replaySchedule(
                instance, sandboxed != null ? sandboxed.schedule() : schedule, this));
      } finally {
        target.getPool().discardInstance(instance);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public int getParallelism() {
    return 1;
  }

  @Override
  public void observeRelease(int scheduleIndex, Release release) {
    String line =
        (scheduleIndex < 0 ? "added step" : "step " + (scheduleIndex + 1))
            + (release.action().hasSession() ? ", session " + release.session() : "")
            + ": "
            + (release.isRequest()
                ? escapeLine(String.join(" ", release.request().listWords()))
                : StepText.formatAction(release.action()));
    if (!isStepping) {
      System.err.println(line);
      return;
    }
    try {
      String answer = Terminal.readAnswer(line + " > ");
      isStepping = answer != null && !answer.strip().equalsIgnoreCase("c");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void observeReply(int session, Reply reply) {
    System.err.println("  session " + session + " got " + StepText.formatReply(reply));
  }
}
