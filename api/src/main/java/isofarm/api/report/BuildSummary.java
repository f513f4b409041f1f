package isofarm.api.report;

/**
 * The build that one campaign tested.
 *
 * @param id equal for two campaigns only if they are known to have tested the same build
 * @param name the target's reply to BUILD, which different builds can share
 */
public record BuildSummary(String id, String name, String campaignId) {}
