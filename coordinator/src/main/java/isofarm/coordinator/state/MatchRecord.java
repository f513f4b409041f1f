package isofarm.coordinator.state;

import isofarm.api.work.Task;
import isofarm.verdict.MatchOutcome;

/**
 * The result of a {@link Task.Match}. It is about two causes, so it outlasts their cases.
 *
 * @param definitionId names the build on which the experiment ran
 * @param causeKey see {@link isofarm.verdict.FindingFacts#cause}
 */
record MatchRecord(
    String definitionId, String causeKey, String referenceKey, MatchOutcome outcome) {}
