package isofarm.api.finding;

import isofarm.history.finding.Fingerprint;
import java.util.List;

/**
 * The fingerprints of sightings that a worker can upload, most novel first.
 *
 * @param knownGroupsVersion that of the latest reply for this campaign, or 0
 */
public record Offer(List<Fingerprint> fingerprints, long knownGroupsVersion) {}
