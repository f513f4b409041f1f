package isofarm.api.campaign;

/** The id of the campaign, finding or group that a request created or changed. */
public record Identifier(String id) {}
