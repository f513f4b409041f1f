#include "conflict_log.h"

#include <algorithm>

#include "bugs.h"
#include "errors.h"

bool ReadSet::contains_key(const std::string& key) const {
  return keys.count(key) > 0 ||
         std::any_of(ranges.begin(), ranges.end(),
                     [&](const KeyRange& range) { return range.contains_key(key); });
}

Sequence ConflictLog::assign_sequence(const ReadSet& reads, const WriteSet& writes) {
  std::unique_lock lock(mutex_);
  validate_reads(reads);
  if (is_enabled(Bug::kSplitValidation)) lock.unlock();
  std::vector<std::string> keys;
  for (const auto& [key, value] : writes) keys.push_back(key);
  if (!lock) lock.lock();
  commits_.push_back({++last_sequence_, Clock::now(), std::move(keys)});
  return last_sequence_;
}

void ConflictLog::validate_reads(const ReadSet& reads) const {
  if (reads.keys.empty() && reads.ranges.empty()) return;
  if (reads.snapshot < pruned_sequence_ && !is_enabled(Bug::kTruncatedConflictLog)) {
    throw AbortError("snapshot too old");
  }
  for (auto commit = commits_.rbegin();
       commit != commits_.rend() && commit->sequence > reads.snapshot; ++commit) {
    for (const std::string& key : commit->keys) {
      if (reads.contains_key(key)) throw AbortError("read conflict");
    }
  }
}

void ConflictLog::prune_commits(Sequence horizon, Clock::duration retention) {
  const auto now = Clock::now();
  std::lock_guard lock(mutex_);
  while (!commits_.empty() &&
         (commits_.front().sequence <= horizon || now - commits_.front().time > retention)) {
    pruned_sequence_ = commits_.front().sequence;
    commits_.pop_front();
  }
}
