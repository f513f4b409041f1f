#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "version.h"

// The recent versions, in memory. One lock guards the index, and one each row. Rows are never
// removed, so a pointer to one needs no lock. Thread-safe.
class Memtable {
 public:
  void insert_version(const std::string& key, Version version);
  std::optional<Version> find_version(const std::string& key, Sequence snapshot);

  // Adds the visible version of each key in `range` that `result` does not have yet.
  void collect_range(const KeyRange& range, Sequence snapshot, VersionByKey& result);

  ChainByKey copy_chains();
  void prune_versions(Sequence horizon);

  // Includes pruned versions, so that it also bounds the size of the log.
  size_t get_inserted_bytes() const { return inserted_bytes_; }

 private:
  struct Row {
    std::mutex mutex;
    VersionChain chain;
  };
  using Index = std::map<std::string, Row>;

  Row* find_row(const std::string& key);
  Row* find_row_by_hash_hint(const std::string& key);

  std::shared_mutex index_mutex_;
  Index index_;
  std::atomic<size_t> inserted_bytes_{0};

  // The result of the last lookup, which saves the search for a frequently used key.
  std::atomic<Index::value_type*> hint_{nullptr};
  size_t hint_hash_ = 0;
  Row* hint_row_ = nullptr;
};
