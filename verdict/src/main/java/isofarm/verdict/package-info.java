/**
 * The nightly gate: a pure function from the stored facts of one campaign name to the exit code of
 * one campaign. docs/gate.md states the rules, and journal/gate-rules.md the reasons.
 *
 * <p>{@link isofarm.verdict.Gate#evaluateCampaign} reads campaigns, findings, replays and waivers.
 * It knows no groups: they only present the result.
 *
 * <p><b>Example.</b> Build 1 loses updates, and a user mutes that finding, which writes a waiver
 * for build 1. Build 2 gives a finding with the same cause. The gate lists a missing replay of its
 * schedule on build 1, and answers exit code 3. If that replay reproduces the failure, the waiver
 * covers it and the exit code is 0. If it is absent, build 2 has added a bug, and the exit code is
 * 1. If build 3 passes the schedule and build 4 fails it again, the waiver has ended.
 *
 * <h2>Coverage by a waiver</h2>
 *
 * <p><b>A waiver covers a failure</b> if all of the following hold:
 *
 * <ol>
 *   <li>The waiver lists a finding with the same cause. An unreduced failure needs only a listed
 *       fingerprint, and a listed unreduced finding stands for the cause of its successor. A muted
 *       race also stands for another cause, if an experiment on the muted build matches the two,
 *       and the muted campaign has not reported that cause. An accepted build covers every cause,
 *       except one that fuzzing now sights so often that the accepted campaign cannot have missed
 *       it.
 *   <li>The failure's schedule also fails on the waived build, in the same way and not far less
 *       often. A schedule that is too rare, or that this build cannot run or fails in another way,
 *       is undecided. Only fuzzing of that build without a sighting can then refute the waiver. If
 *       a native finding has got a sandboxed case, the {@code ConversionRule} also compares the
 *       native runs of the two builds.
 *   <li>No build since the waiver has fixed the bug. A build has fixed it if it passed all retested
 *       schedules with that cause, or this schedule if that always failed before.
 * </ol>
 *
 * <h2>Retests</h2>
 *
 * <p>Each campaign replays earlier findings of its name on the new build. For each form of a bug it
 * starts with four schedules, and takes different ones each night. If those pass, it replays all
 * others that have not passed yet. A schedule that passes is also replayed on its <em>control</em>,
 * the latest build that showed it. On an unchanged build, one schedule of each bug is enough. If a
 * night ends before the retest of a waived bug, a later night replays the schedule on that night's
 * build, which may have had the fix. A fix on the {@code baseline} of a campaign file ends a muting
 * too.
 *
 * <h2>Changed campaigns</h2>
 *
 * <p>A retest uses the {@code isolation} and {@code model} of the present campaign. A stored
 * history that this model allows is not replayed, and its verdict is {@code allowed}. A schedule
 * that needs a feature, task, fault, node or setting that the target no longer has is {@code
 * undecidable}. It lapses, unless it was absent before.
 *
 * <h2>Lapses</h2>
 *
 * <p>Replay cannot show the absence of a failure that it hardly ever reproduced, whose intermittent
 * schedule now gives another failure, or whose control passes too. Unless a waiver covers it, such
 * a finding gives exit code 3 until later campaigns have fuzzed enough to expect three runs with a
 * sighting. A bug that 300 runs showed lapses after a hundredth of the next night, and one that a
 * single run showed after three nights. If a reliable bug is sighted with the same fingerprint,
 * only stored findings can tell the two apart, and the lapse takes three nights without one. It
 * never lapses on a build that showed it. A rare bug can lapse although it is present, so a lapse
 * ends a muting or an acceptance only after far more fuzzing.
 *
 * <p>Only campaigns that can reach the bug count. They need at least the same model, isolation,
 * faults, nodes, limits, settings and workload. A model, level, fault, node, limit or setting that
 * three consecutive campaigns lack is no longer needed.
 *
 * <h2>Pending findings</h2>
 *
 * <p>A finding without a case is reported as pending, with its best schedule so far. It is a
 * failure like any other. Once it is reduced, it belongs to the group of its cause. Until then it
 * is in a <em>provisional</em> group for its type of failure, with an id such as {@code u3f09a1c2}.
 *
 * <p>When a later campaign reproduces a pending finding, it stores the reproduction as a finding of
 * its own and shrinks that. The note and the muting of a provisional group apply to the findings
 * that it had at that time, and pass on to their cases.
 *
 * <h2>Retention</h2>
 *
 * <p>A build is deleted {@code --bundle-retention} (7 days) after it was last submitted, unless an
 * active campaign uses it, a waiver that has not ended names it, or it is the first build or the
 * control of a schedule that is not fixed. A first build that nobody has accepted stays for ten
 * such periods after the name's last campaign.
 */
@NullMarked
package isofarm.verdict;

import org.jspecify.annotations.NullMarked;
