#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <set>

#include "version.h"

// Makes commits visible in the order of their sequences, and tracks the open snapshots.
// Thread-safe.
class SnapshotRegistry {
 public:
  explicit SnapshotRegistry(Sequence last_sequence) : visible_sequence_(last_sequence) {}

  Sequence acquire_snapshot();
  void release_snapshot(Sequence snapshot);

  // Returns a lower bound of all open and future snapshots.
  Sequence get_horizon();

  // Returns when `sequence` is visible. Every assigned sequence must be published, even if its
  // commit has failed.
  void publish_sequence(Sequence sequence);

 private:
  std::atomic<Sequence> visible_sequence_;

  std::mutex snapshot_mutex_;
  std::multiset<Sequence> open_snapshots_;

  std::mutex publication_mutex_;
  std::condition_variable sequence_published_;
  std::set<Sequence> completed_sequences_;
};
