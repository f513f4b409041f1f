#include "memtable.h"

#include <algorithm>

#include "bugs.h"

namespace {
constexpr size_t kVersionOverheadBytes = 48;
}

Memtable::Row* Memtable::find_row(const std::string& key) {
  if (is_enabled(Bug::kTornLookupHint)) return find_row_by_hash_hint(key);
  if (auto* hint = hint_.load(); hint != nullptr && hint->first == key) return &hint->second;
  std::shared_lock lock(index_mutex_);
  const auto entry = index_.find(key);
  if (entry == index_.end()) return nullptr;
  hint_ = &*entry;
  return &entry->second;
}

Memtable::Row* Memtable::find_row_by_hash_hint(const std::string& key) {
  const size_t hash = std::hash<std::string>()(key);
  std::shared_lock lock(index_mutex_);
  if (hint_hash_ == hash) return hint_row_;
  const auto entry = index_.find(key);
  if (entry == index_.end()) return nullptr;
  hint_hash_ = hash;
  hint_row_ = &entry->second;
  return &entry->second;
}

void Memtable::insert_version(const std::string& key, Version version) {
  inserted_bytes_ +=
      kVersionOverheadBytes + key.size() + (version.value ? version.value->size() : 0);
  Row* row = find_row(key);
  if (row == nullptr) {
    std::unique_lock lock(index_mutex_);
    row = &index_[key];
  }
  std::lock_guard lock(row->mutex);
  const auto position =
      std::partition_point(row->chain.begin(), row->chain.end(),
                           [&](const Version& other) { return other.sequence < version.sequence; });
  row->chain.insert(position, std::move(version));
}

std::optional<Version> Memtable::find_version(const std::string& key, Sequence snapshot) {
  Row* row = find_row(key);
  if (row == nullptr) return std::nullopt;
  std::lock_guard lock(row->mutex);
  const Version* version = find_visible(row->chain, snapshot);
  return version == nullptr ? std::nullopt : std::optional(*version);
}

void Memtable::collect_range(const KeyRange& range, Sequence snapshot, VersionByKey& result) {
  std::shared_lock index_lock(index_mutex_);
  for (auto entry = index_.lower_bound(range.start);
       entry != index_.end() && entry->first < range.end; ++entry) {
    auto& [key, row] = *entry;
    std::unique_lock row_lock(row.mutex, std::defer_lock);
    if (!is_enabled(Bug::kUnlockedScan)) row_lock.lock();
    if (const Version* version = find_visible(row.chain, snapshot))
      result.try_emplace(key, *version);
  }
}

ChainByKey Memtable::copy_chains() {
  ChainByKey chains;
  std::shared_lock index_lock(index_mutex_);
  for (auto& [key, row] : index_) {
    std::lock_guard row_lock(row.mutex);
    chains.emplace(key, row.chain);
  }
  return chains;
}

void Memtable::prune_versions(Sequence horizon) {
  std::shared_lock index_lock(index_mutex_);
  for (auto& [key, row] : index_) {
    std::lock_guard row_lock(row.mutex);
    prune_chain(row.chain, horizon);
  }
}
