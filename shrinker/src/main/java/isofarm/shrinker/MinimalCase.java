package isofarm.shrinker;

import isofarm.history.finding.Cause;
import isofarm.history.finding.Minimality;
import org.jspecify.annotations.Nullable;

/**
 * A labeled, 1-minimal schedule.
 *
 * @param confirmed a larger schedule that passed its series, if {@code schedule} is flaky
 * @param retained the masked case: the smallest schedule with the finding's own cause, if
 *     1-minimality led to another
 */
public record MinimalCase(
    LabeledSchedule schedule,
    Minimality minimality,
    Cause cause,
    @Nullable LabeledSchedule confirmed,
    @Nullable LabeledSchedule retained) {}
