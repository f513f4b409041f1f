package isofarm.shrinker.schedule;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends the steps from which the checker proves that a write is lost: a later write, a quiet
 * period, and a transaction that reads both. The appended steps have the replies of a loss.
 */
public final class LossEvidence {
  /** The quiet period of a campaign with the default {@code statement_timeout}. */
  static final int QUIET_MILLIS = 2_000;

  private static final String MARKER_KEY = "~audit";

  private final List<Step> steps;
  private int session;

  public LossEvidence(List<Step> recorded) {
    steps = new ArrayList<>(recorded);
    session = recorded.stream().mapToInt(Step::session).max().orElse(0);
  }

  /** Adds the later write and the quiet period, and begins the reader with a read of that write. */
  public void beginProof(int writerNode, int readerNode, int quietMillis) {
    beginTransaction(writerNode);
    addStep(new Request(Verb.PUT, MARKER_KEY, "1"), Reply.OK);
    addStep(Request.COMMIT, Reply.OK);
    addQuietPeriod(quietMillis);
    beginTransaction(readerNode);
    addStep(new Request(Verb.GET, MARKER_KEY, ""), new Reply.Value("1"));
  }

  public void addQuietPeriod(int millis) {
    steps.add(new Step(0, new Action.Quiesce(millis), Reply.OK, 0));
  }

  /** Begins a transaction in a new session, to which {@link #addStep} then adds. */
  public void beginTransaction(int node) {
    session++;
    addStep(new Action.Connect(node), Reply.OK);
    addStep(TransactionMode.findDefaultBegin(steps).orElseThrow(), Reply.OK);
  }

  public void addStep(Action action, Reply reply) {
    steps.add(new Step(session, action, reply, 0));
  }

  public List<Step> getSteps() {
    return steps;
  }
}
