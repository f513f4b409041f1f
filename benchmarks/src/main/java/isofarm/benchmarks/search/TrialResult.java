package isofarm.benchmarks.search;

import isofarm.scheduler.search.RunStatistics;

/**
 * One campaign on one bug. A miss has the cost of the whole campaign, which is a lower bound.
 *
 * @param statementCount the statements up to the end of the proof, divided by the sighting count
 * @param proofSeconds the time until the checker reported it, including instance starts
 * @param caseSeconds the time until its case was confirmed; NaN if it was not shrunk or confirmed
 */
record TrialResult(
    String bug,
    String variant,
    long campaignSeed,
    boolean isMiss,
    double statementCount,
    double proofSeconds,
    double caseSeconds,
    RunStatistics statistics) {}
