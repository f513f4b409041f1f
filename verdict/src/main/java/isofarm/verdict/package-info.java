/**
 * The nightly gate: a pure function from the stored facts of one campaign name to the exit code of
 * one campaign. docs/nightly.md states the rules, and journal/gate-rules.md the reasons.
 *
 * <p>{@link isofarm.verdict.Gate#evaluateCampaign} reads campaigns, findings, replays and waivers.
 * It knows no groups: they only present the result.
 *
 * <p><b>Example.</b> Build 1 loses updates, and a user mutes that finding, which writes a waiver
 * for build 1. Build 2 gives a finding with the same cause. The gate lists a missing replay of its
 * schedule on build 1, and answers exit code 3. If that replay reproduces the failure, the waiver
 * covers it and the exit code is 0. If it is absent, build 2 has added a bug, and the exit code is
 * 1. If build 3 passes the schedule and build 4 fails it again, the waiver has ended.
 */
@NullMarked
package isofarm.verdict;

import org.jspecify.annotations.NullMarked;
