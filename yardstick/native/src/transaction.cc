#include "transaction.h"

#include "bugs.h"
#include "errors.h"

Transaction::Transaction(Store& store, TransactionId id, Isolation isolation)
    : store_(store), id_(id), isolation_(isolation), snapshot_(store.snapshots.acquire_snapshot()) {
  reads_.snapshot = snapshot_;
}

std::unique_lock<std::mutex> Transaction::begin_statement() {
  std::unique_lock lock(mutex_);
  if (!is_active_) throw AbortError("idle timeout");
  last_statement_time_ = Clock::now();
  return lock;
}

Value Transaction::read_visible(const std::string& key) {
  const auto write = writes_.find(key);
  return write != writes_.end() ? write->second : store_.cache.read_value(key, snapshot_);
}

Value Transaction::read_key(const std::string& key) {
  const auto lock = begin_statement();
  if (isolation_ == Isolation::kSerializable) reads_.keys.insert(key);
  return read_visible(key);
}

// The intent keeps the key unchanged until the commit, so the read needs no validation.
Value Transaction::read_for_update(const std::string& key) {
  const auto lock = begin_statement();
  lock_key(key);
  return read_visible(key);
}

std::map<std::string, std::string> Transaction::scan_range(const KeyRange& range) {
  const auto lock = begin_statement();
  if (isolation_ == Isolation::kSerializable) reads_.ranges.push_back(range);
  VersionByKey versions = store_.tree.get_view()->scan_range(range, snapshot_);
  for (auto write = writes_.lower_bound(range.start);
       write != writes_.end() && write->first < range.end; ++write) {
    versions[write->first].value = write->second;
  }
  std::map<std::string, std::string> rows;
  for (auto& [key, version] : versions) {
    if (version.value) rows.emplace(key, std::move(*version.value));
  }
  return rows;
}

void Transaction::write_key(const std::string& key, Value value) {
  const auto lock = begin_statement();
  lock_key(key);
  writes_[key] = std::move(value);
}

void Transaction::append_suffix(const std::string& key, const std::string& suffix) {
  const auto lock = begin_statement();
  lock_key(key);
  writes_.insert_or_assign(key, read_visible(key).value_or("") + suffix);
}

void Transaction::lock_key(const std::string& key) {
  if (locked_keys_.count(key) > 0) return;
  if (is_enabled(Bug::kCheckBeforeIntent)) check_unchanged(key);
  if (!store_.intents.acquire_intent(key, id_)) throw AbortError("write conflict");
  locked_keys_.insert(key);
  if (!is_enabled(Bug::kCheckBeforeIntent)) check_unchanged(key);
}

void Transaction::check_unchanged(const std::string& key) {
  if (store_.tree.get_view()->find_version(key, kMaxSequence).sequence > snapshot_)
    throw AbortError("write conflict");
}

void Transaction::commit_writes() {
  const auto lock = is_enabled(Bug::kExpiredCommit) ? std::unique_lock(mutex_) : begin_statement();
  if (writes_.empty()) return;
  const Sequence sequence = store_.conflicts.assign_sequence(reads_, writes_);
  try {
    store_writes(sequence);
  } catch (const StorageError&) {
    store_.snapshots.publish_sequence(sequence);
    throw;
  }
  store_.snapshots.publish_sequence(sequence);
  deactivate_transaction();
  store_.tree.rotate_if_due();
}

void Transaction::store_writes(Sequence sequence) {
  const auto generation = store_.tree.pin_generation();
  generation->log.append_batch(sequence, writes_);
  if (is_enabled(Bug::kEarlyIntentRelease)) release_intents();
  for (const auto& [key, value] : writes_) {
    generation->memtable.insert_version(key, {sequence, value});
    store_.cache.invalidate_key(key);
  }
}

void Transaction::release_intents() {
  for (const std::string& key : locked_keys_) store_.intents.release_intent(key);
  locked_keys_.clear();
}

void Transaction::deactivate_transaction() {
  if (!is_active_) return;
  is_active_ = false;
  release_intents();
  store_.snapshots.release_snapshot(snapshot_);
}

void Transaction::release_resources() {
  std::lock_guard lock(mutex_);
  deactivate_transaction();
}

void Transaction::expire_if_idle(Clock::duration idle_timeout) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && Clock::now() - last_statement_time_ > idle_timeout) deactivate_transaction();
}
