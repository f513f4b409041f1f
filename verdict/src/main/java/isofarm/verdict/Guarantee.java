package isofarm.verdict;

/** The isolation level that a campaign requests, and the model that it checks. */
public record Guarantee(String isolation, String model) {}
