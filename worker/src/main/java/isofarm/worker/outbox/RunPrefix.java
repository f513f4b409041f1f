package isofarm.worker.outbox;

import isofarm.history.finding.RunOrigin;
import isofarm.history.step.Step;
import java.time.Instant;
import java.util.List;

/**
 * The steps of a run up to a check, and what else an upload of their sightings states.
 *
 * @param targetLog the end of the target's log if the target failed; otherwise empty
 */
public record RunPrefix(
    RunOrigin origin, List<Step> steps, String host, String targetLog, Instant checkedAt) {}
