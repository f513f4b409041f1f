package isofarm.verdict;

import java.util.List;

/**
 * All stored facts of one campaign name.
 *
 * @param campaigns in the order of their indexes
 * @param waivers in the order in which they were written, without those that a user has withdrawn
 */
public record GateInput(
    List<CampaignFacts> campaigns,
    List<FindingFacts> findings,
    List<Replay> replays,
    List<Waiver> waivers,
    SearchComparison searchComparison,
    RaceMatches raceMatches) {}
