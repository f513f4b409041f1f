package isofarm.checker.engine;

import isofarm.config.IsolationLevel;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Buffers writes, applies appends at the commit, and never waits. Serializable validates the read
 * set, snapshot isolation the write set, and read committed nothing.
 */
final class OptimisticEngine extends Engine {
  private final boolean readsLatestVersions;
  private final boolean comparesValues;

  OptimisticEngine(SplittableRandom random, IsolationLevel level, List<String> keys) {
    super(random, level, keys);
    readsLatestVersions = random.nextBoolean();
    comparesValues = random.nextBoolean();
  }

  @Override
  List<IsolationLevel> listWeakerLevels() {
    return Stream.of(IsolationLevel.READ_COMMITTED, IsolationLevel.SNAPSHOT_ISOLATION)
        .filter(weaker -> weaker.compareTo(level) < 0)
        .toList();
  }

  @Override
  String accessKey(Transaction transaction, String key, Intent intent) {
    boolean readsLatest =
        readsLatestVersions && transaction.level != IsolationLevel.SNAPSHOT_ISOLATION;
    Version version = getVersion(key, readsLatest ? clock : transaction.snapshot);
    if (intent != Intent.BLIND_WRITE
        && transaction.writes.stream()
            .noneMatch(write -> write.key().equals(key) && !write.isAppend())) {
      transaction.marks.add(new Mark(key, false, version));
    }
    return version.value();
  }

  @Override
  boolean validateCommit(Transaction transaction) {
    return switch (transaction.level) {
      case SERIALIZABLE ->
          (transaction.writes.isEmpty() && !readsLatestVersions)
              || transaction.marks.stream().allMatch(this::isCurrent);
      case SNAPSHOT_ISOLATION ->
          transaction.listWrittenKeys().stream()
              .allMatch(key -> getVersion(key, clock).timestamp() <= transaction.snapshot);
      default -> true;
    };
  }

  private boolean isCurrent(Mark read) {
    Version latest = getVersion(read.key(), clock);
    return comparesValues
        ? Objects.equals(latest.value(), read.version().value())
        : latest.timestamp() == read.version().timestamp();
  }
}
