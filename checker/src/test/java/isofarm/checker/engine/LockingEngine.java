package isofarm.checker.engine;

import isofarm.config.IsolationLevel;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Two-phase locking on the latest versions. Read committed releases a read lock at once, and
 * repeatable read locks no absent key.
 */
final class LockingEngine extends Engine {
  LockingEngine(SplittableRandom random, IsolationLevel level, List<String> keys) {
    super(random, level, keys);
  }

  @Override
  List<IsolationLevel> listWeakerLevels() {
    return level == IsolationLevel.READ_COMMITTED
        ? List.of()
        : List.of(IsolationLevel.READ_COMMITTED);
  }

  @Override
  String accessKey(Transaction transaction, String key, Intent intent) {
    Version latest = getVersion(key, clock);
    boolean isPresent = applyWrites(transaction, key, latest.value()) != null;
    boolean isExclusive = intent == Intent.BLIND_WRITE || (intent == Intent.UPDATE && isPresent);
    requireUnlockedKey(transaction, key, isExclusive);
    if (isExclusive
        || transaction.level == IsolationLevel.SERIALIZABLE
        || (transaction.level == IsolationLevel.REPEATABLE_READ && isPresent)) {
      transaction.marks.add(new Mark(key, isExclusive, latest));
    }
    return latest.value();
  }

  @Override
  boolean validateCommit(Transaction transaction) {
    return true;
  }
}
