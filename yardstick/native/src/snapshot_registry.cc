#include "snapshot_registry.h"

#include "bugs.h"

Sequence SnapshotRegistry::acquire_snapshot() {
  std::unique_lock lock(snapshot_mutex_, std::defer_lock);
  if (!is_enabled(Bug::kLateSnapshotRegistration)) lock.lock();
  const Sequence snapshot = visible_sequence_;
  if (!lock) lock.lock();
  open_snapshots_.insert(snapshot);
  return snapshot;
}

void SnapshotRegistry::release_snapshot(Sequence snapshot) {
  std::lock_guard lock(snapshot_mutex_);
  open_snapshots_.erase(open_snapshots_.find(snapshot));
}

Sequence SnapshotRegistry::get_horizon() {
  std::lock_guard lock(snapshot_mutex_);
  return open_snapshots_.empty() ? visible_sequence_.load() : *open_snapshots_.begin();
}

void SnapshotRegistry::publish_sequence(Sequence sequence) {
  std::unique_lock lock(publication_mutex_);
  if (is_enabled(Bug::kUnorderedPublication)) {
    visible_sequence_ = std::max(visible_sequence_.load(), sequence);
    return;
  }
  completed_sequences_.insert(sequence);
  while (completed_sequences_.erase(visible_sequence_ + 1) > 0) ++visible_sequence_;
  sequence_published_.notify_all();
  sequence_published_.wait(lock, [&] { return visible_sequence_ >= sequence; });
}
