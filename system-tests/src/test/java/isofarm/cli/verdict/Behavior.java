package isofarm.cli.verdict;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A setting of {@code verdict_server.py}, with the verdict that it deserves. */
enum Behavior {
  PLAIN(Kind.CORRECT, "abort_writer 0"),
  NO_RESET(Kind.CORRECT, "omit_reset 1"),
  MANY_WRITERS_ABORT(Kind.CORRECT, "abort_writer 0.4"),
  SOME_OUTCOMES_UNKNOWN(Kind.CORRECT, "hide_outcome 0.03"),
  SOME_COMMITS_DELAYED(Kind.CORRECT, "delay_commit 0.03"),
  SOME_CONNECTIONS_DROP(Kind.CORRECT, "drop_any_connection 0.005"),

  WRITE_LIMIT(Kind.CORRECT, "limit_writes 1"),
  CONNECTION_LIMIT(Kind.CORRECT, "limit_connections 1"),
  NO_VALIDATION(Kind.ANOMALY, "skip_validation 1"),
  INTERMITTENT_VALIDATION(Kind.ANOMALY, "skip_validation 0.5"),
  RARE_VALIDATION_SKIP(Kind.ANOMALY, "skip_validation 0.05"),
  SCANS_TRUNCATED_AT_5(Kind.ANOMALY, "max_scan_rows 5"),
  DROPPED_COMMITS(Kind.ANOMALY, "drop_commit 0.5"),
  DROPPED_DELETES(Kind.ANOMALY, "drop_delete 1"),
  STALE_SNAPSHOTS(Kind.ANOMALY, "stale_snapshot 1"),
  GARBAGE_READS(Kind.ANOMALY, "read_garbage 1"),
  REVERSED_SCANS(Kind.ANOMALY, "reverse_scan 1"),
  REPEATED_ROWS(Kind.ANOMALY, "repeat_row 1"),

  ALL_CONFLICTS_CRASH(Kind.TARGET_FAILURE, "crash_on_conflict 1"),
  SOME_CONFLICTS_CRASH(Kind.TARGET_FAILURE, "crash_on_conflict 0.3"),
  ALL_CONFLICTS_HANG(Kind.TARGET_FAILURE, "hang_on_conflict 1"),
  WRITES_FAIL(Kind.TARGET_FAILURE, "fail_write 1"),
  SCANS_FAIL(Kind.TARGET_FAILURE, "fail_scan 1"),

  MULTI_KEY_COMMITS_THROW(Kind.TARGET_FAILURE, "throw_in_multi_key_commit 1"),
  MOST_DELETES_DISCONNECT(Kind.TARGET_FAILURE, "disconnect_at_delete 0.9"),
  ALL_OUTCOMES_UNKNOWN(Kind.TARGET_FAILURE, "hide_outcome 1"),
  ALL_CONNECTIONS_DROP(Kind.TARGET_FAILURE, "drop_connection 1"),

  ALL_WRITERS_ABORT(Kind.UNUSABLE, "abort_writer 1"),
  SOME_PUTS_LOST(Kind.LOST_WRITES, "drop_put 0.1"),
  OVERWRITES_LOST(Kind.LOST_WRITES, "drop_overwrite 1"),
  APPENDS_LOST(Kind.LOST_WRITES, "drop_append 1"),
  MOST_DELETES_LOST(Kind.LOST_WRITES, "drop_delete 0.9"),

  LAGGING_SNAPSHOTS(Kind.STALE_READS, "lag_snapshot 1"),
  LAGGING_SHARD(Kind.STALE_READS, "lag_shard 1"),

  ALL_COMMITS_DROPPED(Kind.INVISIBLE_WRITES, "drop_commit 1"),
  EMPTY_SNAPSHOTS(Kind.INVISIBLE_WRITES, "empty_snapshot 1");

  enum Kind {
    CORRECT,
    /** Violates strict serializability. */
    ANOMALY,
    TARGET_FAILURE,
    /** Acknowledges no write, and therefore satisfies every model. */
    UNUSABLE,
    /** Violates every model, but only a quiet period shows that at read committed. */
    LOST_WRITES,
    /** Correct under the models without session or real-time order. */
    STALE_READS,
    /** Shows no write to a reader, which only session or real-time order forbids. */
    INVISIBLE_WRITES
  }

  final Kind kind;
  final String setting;

  Behavior(Kind kind, String setting) {
    this.kind = kind;
    this.setting = setting;
  }

  static Behavior drawBehavior(Kind kind, RandomGenerator random) {
    List<Behavior> candidates = Arrays.stream(values()).filter(each -> each.kind == kind).toList();
    return candidates.get(random.nextInt(candidates.size()));
  }
}
