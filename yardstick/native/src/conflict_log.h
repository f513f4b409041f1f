#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "version.h"

// What a serializable transaction has read at `snapshot`.
struct ReadSet {
  Sequence snapshot = 0;
  std::set<std::string> keys;
  std::vector<KeyRange> ranges;

  bool contains_key(const std::string& key) const;
};

// Orders commits, and validates each against the keys written since its snapshot. Thread-safe.
class ConflictLog {
 public:
  explicit ConflictLog(Sequence last_sequence) : last_sequence_(last_sequence) {}

  // Throws AbortError if a commit after the snapshot may have changed one of `reads`.
  Sequence assign_sequence(const ReadSet& reads, const WriteSet& writes);

  // Removes the commits up to `horizon`, and those older than `retention`, which bounds the memory
  // that a long transaction holds.
  void prune_commits(Sequence horizon, Clock::duration retention);

 private:
  struct Commit {
    Sequence sequence;
    Clock::time_point time;
    std::vector<std::string> keys;
  };

  void validate_reads(const ReadSet& reads) const;

  std::mutex mutex_;
  std::deque<Commit> commits_;
  Sequence last_sequence_;
  Sequence pruned_sequence_ = 0;
};
