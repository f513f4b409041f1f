package isofarm.coordinator.state;

import isofarm.history.finding.ReplayCounts;
import isofarm.verdict.FindingFacts;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a deleted finding or masked case. Waivers and evidence still refer to them.
 *
 * @param ownReplays see {@link GroupMember#findOwnReplays}
 */
record DeletedFinding(FindingFacts facts, String groupId, @Nullable ReplayCounts ownReplays) {}
