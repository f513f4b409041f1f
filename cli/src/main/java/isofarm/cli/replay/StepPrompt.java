package isofarm.cli.replay;

import static isofarm.report.table.ControlCharacters.escapeLine;

import isofarm.execution.Release;
import isofarm.execution.replay.ReplayObserver;
import isofarm.history.step.Reply;
import isofarm.report.timeline.StepText;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Waits for the user before each step of a replay. */
public final class StepPrompt implements ReplayObserver {
  private boolean isStepping = true;

  public StepPrompt() {
    System.err.println("Enter releases the next step; c and Enter releases all.");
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
