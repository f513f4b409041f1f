#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <unordered_map>

#include "lsm_tree.h"

// Caches the newest version of recently read keys. A commit must invalidate its keys after it has
// inserted them into the tree, and before it becomes visible. Thread-safe.
class RowCache {
 public:
  explicit RowCache(LsmTree& tree) : tree_(tree) {}

  Value read_value(const std::string& key, Sequence snapshot);
  void invalidate_key(const std::string& key);

 private:
  struct Shard {
    std::mutex mutex;
    std::unordered_map<std::string, Version> versions;
    // Counts invalidations. A reader discards a version that it loaded in an earlier epoch.
    std::atomic<uint64_t> epoch{0};
  };

  Shard& get_shard(const std::string& key);
  Version load_newest(const std::string& key);

  LsmTree& tree_;
  std::array<Shard, 16> shards_;
};
