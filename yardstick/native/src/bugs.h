#pragma once

#include <string>

// The injected bugs, in the order of their switches. mechanisms.json describes each.
enum class Bug {
  // race-1 to race-9
  kSplitValidation,
  kUnorderedPublication,
  kTornLookupHint,
  kCheckBeforeIntent,
  kLateCacheEpoch,
  kGroupCommitOvershoot,
  kDuplicateTransactionId,
  kEarlyIntentRelease,
  kUnlockedScan,
  // background-1 to background-7
  kStaleCompactionView,
  kExpiredCommit,
  kFlushIgnoresWriters,
  kLateSnapshotRegistration,
  kDroppedTombstone,
  kTruncatedConflictLog,
  kSplitFlushInstall,
  // disk-1 to disk-6
  kRetriedSync,
  kUnsyncedCompactionOutput,
  kIncompleteBatchReplay,
  kUnsyncedLogEntry,
  kEarlyLogDeletion,
  kIgnoredShortWrite,
  kCount,
};

// Enables the comma-separated `switch_names`. Call it before any other thread starts.
void enable_bugs(const std::string& switch_names);

bool is_enabled(Bug bug);
