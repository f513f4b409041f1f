package isofarm.history.finding;

/**
 * The statistical basis of a 1-minimality claim.
 *
 * @param reproductionFloor the lowest reproduction rate of a removal that the check detects
 * @param errorProbability the probability of missing a removal that reproduces at the floor
 */
public record Minimality(double reproductionFloor, double errorProbability) {}
