package isofarm.execution;

import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;

/**
 * A crash or an error reply in a run with preemptions, which a timeout of a correct target can have
 * caused. It is no failure unless a control confirms it.
 *
 * @param excuse the delay that preceded it
 * @param session the session that got the error; 0 for a crash
 * @param stepCount the number of released steps when it occurred
 */
public record DelayedFailure(TargetFailure failure, Excuse excuse, int session, int stepCount) {}
