#include "row_cache.h"

#include "bugs.h"

namespace {
constexpr size_t kShardCapacity = 64;
}

RowCache::Shard& RowCache::get_shard(const std::string& key) {
  return shards_[std::hash<std::string>()(key) % shards_.size()];
}

Value RowCache::read_value(const std::string& key, Sequence snapshot) {
  Version newest = load_newest(key);
  if (newest.sequence <= snapshot) return std::move(newest.value);
  return tree_.get_view()->find_version(key, snapshot).value;
}

Version RowCache::load_newest(const std::string& key) {
  Shard& shard = get_shard(key);
  std::unique_lock lock(shard.mutex);
  if (const auto entry = shard.versions.find(key); entry != shard.versions.end())
    return entry->second;
  const uint64_t epoch = shard.epoch;
  lock.unlock();
  Version version = tree_.get_view()->find_version(key, kMaxSequence);
  lock.lock();
  if (shard.epoch == epoch) {
    if (shard.versions.size() >= kShardCapacity) shard.versions.erase(shard.versions.begin());
    shard.versions.try_emplace(key, version);
  }
  return version;
}

void RowCache::invalidate_key(const std::string& key) {
  Shard& shard = get_shard(key);
  std::unique_lock lock(shard.mutex);
  shard.versions.erase(key);
  if (is_enabled(Bug::kLateCacheEpoch)) lock.unlock();
  ++shard.epoch;
}
