package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Transactions;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.edit.Cuts;
import isofarm.shrinker.edit.IndexedHistory;
import isofarm.shrinker.edit.ProofMapping;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Renaming;
import isofarm.shrinker.edit.Reordering;
import isofarm.shrinker.edit.Rewrites;
import isofarm.shrinker.edit.Schedule;
import isofarm.shrinker.edit.Units;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Finds out roughly what a sighting needs with one to six short replays, a thirtieth of the cost of
 * its reduction. No property of the history shows that a bug depends on a hash, or that a
 * concurrent transaction took part.
 */
final class Screening {
  /** What a sighting needs besides the operations that its proof cites. */
  enum Need {
    /** The sighting has not been screened. */
    UNKNOWN,
    NOTHING,
    /** Further operations, lock waits or pause points of the proof's transactions. */
    OWN_STEPS,
    /** The last writers of its keys, or a maintenance step. */
    EARLIER_STEPS,
    KEYS,
    VALUES,
    OTHER_TRANSACTIONS
  }

  private final TrialRunner runner;
  private final AnomalyMatcher matcher;

  /** It differs between sightings, since any fixed key may trigger another bug. */
  private final String keyPrefix;

  private Screening(TrialRunner runner, AnomalyMatcher matcher, String keyPrefix) {
    this.runner = runner;
    this.matcher = matcher;
    this.keyPrefix = keyPrefix;
  }

  static Need screenSighting(
      TrialRunner runner, ConsistencyModel model, IndexedHistory history, Anomaly anomaly)
      throws InterruptedException {
    Recording sighting = new Recording(history.getSchedule(), anomaly);
    return new Screening(
            runner,
            new AnomalyMatcher(model, sighting, Criterion.OWN_TRANSACTIONS),
            anomaly.proof().listTransactions().get(0) + "-")
        .findNeed(sighting, new Cuts(history, anomaly.proof()));
  }

  private Need findNeed(Recording sighting, Cuts cuts) throws InterruptedException {
    Schedule proofOnly = cuts.cutToProof();
    Schedule cited = removeUncitedSteps(sighting, proofOnly);
    if (reproducesRenamed(cited)) {
      return Need.NOTHING;
    }
    if (reproducesRenamed(proofOnly)) {
      return cited.hasSameRequests(proofOnly) ? Need.NOTHING : Need.OWN_STEPS;
    }
    Schedule withWriters = cuts.cutToLastWriters();
    if (!reproduces(withWriters)) {
      return Need.OTHER_TRANSACTIONS;
    }
    // The second attempt keeps chance misses of common bugs out of the rarest classes.
    for (int attempt = 0; attempt < 2; attempt++) {
      if (reproducesRenamed(withWriters)) {
        return Need.EARLIER_STEPS;
      }
    }
    return reproduces(Renaming.renameValues(withWriters, write -> true)) ? Need.KEYS : Need.VALUES;
  }

  /** Keeps the first operation of each transaction, which takes its snapshot. */
  private static Schedule removeUncitedSteps(Recording sighting, Schedule proofOnly) {
    Schedule released = Reordering.releaseAtReplies(proofOnly);
    IntSet removed = new IntOpenHashSet();
    ProofMapping.mapProof(sighting, proofOnly)
        .map(anomaly -> new Units(new Recording(proofOnly, anomaly)).listUncitedProofOperations())
        .ifPresent(removed::addAll);
    Transactions.splitSteps(proofOnly.getSteps()).listTransactions().stream()
        .flatMap(transaction -> transaction.operations().stream().limit(1))
        .forEach(first -> removed.remove(proofOnly.getId(first.stepIndex())));
    return Rewrites.removeYieldsLate(released.removeUnits(removed));
  }

  private boolean reproducesRenamed(Schedule schedule) throws InterruptedException {
    return reproduces(
        Renaming.renameValues(
            Renaming.renameKeys(schedule, keyPrefix, key -> true), write -> true));
  }

  private boolean reproduces(Schedule schedule) throws InterruptedException {
    Replay replay = runner.collectReplays(schedule, ReplayMode.ACCELERATED, 1).get(0);
    return matcher.matchReplay(schedule, replay).isPresent();
  }
}
