package isofarm.execution;

import isofarm.history.step.Effect;
import isofarm.history.step.Effects;
import isofarm.history.step.FaultLog;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A key from before a fault, whose last writer {@code node} aborted at COMMIT after the fault. */
record RefusedKey(String key, int node) {
  private static final int MAX_KEY_COUNT = 16;

  /** A target may refuse a longer key because of its length, unless it has committed it before. */
  private static final int SHORT_KEY_LENGTH = 16;

  /** Returns the latest such keys of {@code steps}. */
  static List<RefusedKey> findRefusedKeys(List<Step> steps) {
    Transactions transactions = Transactions.splitSteps(steps);
    FaultLog faults = transactions.getFaults();
    Effects effects = new Effects(steps, transactions.listTransactions());
    Map<String, Integer> firstIndexesByKey = new HashMap<>();
    Map<String, RefusedKey> refusedKeys = new LinkedHashMap<>();
    for (Transaction transaction : transactions.listTransactions()) {
      for (Effect effect : effects.listEffects(transaction)) {
        String key = effect.request().first();
        if (!effect.request().verb().isWrite() || effect.reply() instanceof Reply.Failure) {
          continue;
        }
        Integer firstIndex = firstIndexesByKey.get(key);
        if (transaction.isCommitted()) {
          refusedKeys.remove(key);
        } else if (firstIndex != null
            && !faults.hasFaultDuring(transaction.id(), transaction.endIndex())
            && faults.hasFaultDuring(firstIndex, transaction.id())
            && isAbortedAtCommit(transaction, steps)) {
          refusedKeys.put(key, new RefusedKey(key, faults.getNode(transaction.session())));
        }
        if (transaction.isCommitted() || key.length() <= SHORT_KEY_LENGTH) {
          firstIndexesByKey.putIfAbsent(key, effect.getStepIndex());
        }
      }
    }
    return refusedKeys.values().stream()
        .skip(Math.max(0, refusedKeys.size() - MAX_KEY_COUNT))
        .toList();
  }

  private static boolean isAbortedAtCommit(Transaction transaction, List<Step> steps) {
    return transaction
        .stepIndexes()
        .intStream()
        .mapToObj(steps::get)
        .filter(step -> Reply.isAborted(step.reply()))
        .limit(1)
        .anyMatch(step -> step.hasVerb(Verb.COMMIT) || step.hasVerb(Verb.RESUME));
  }
}
