package isofarm.api.report;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * When a finding reached each stage.
 *
 * @param sightedAt by the worker's clock; null if the upload did not say
 * @param acknowledgedAt by the leader's clock, at most one tick before the commit
 * @param publishedAt by the leader's clock; null until the case is published
 */
public record FindingTimes(
    @Nullable Instant sightedAt, Instant acknowledgedAt, @Nullable Instant publishedAt) {}
