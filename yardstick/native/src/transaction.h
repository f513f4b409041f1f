#pragma once

#include <mutex>
#include <set>

#include "store.h"

enum class Isolation { kSnapshot, kSerializable };

// Reads a snapshot and buffers its writes. The first updater of a key wins. A serializable
// transaction that writes also validates its reads when it commits.
//
// After AbortError or StorageError, the caller must roll back. One session uses a transaction, but
// any thread may expire it.
class Transaction {
 public:
  Transaction(Store& store, TransactionId id, Isolation isolation);

  Value read_key(const std::string& key);
  Value read_for_update(const std::string& key);
  std::map<std::string, std::string> scan_range(const KeyRange& range);
  void write_key(const std::string& key, Value value);
  void append_suffix(const std::string& key, const std::string& suffix);
  void commit_writes();

  // Ends the transaction, which rolls it back unless it has committed. Idempotent.
  void release_resources();

  void expire_if_idle(Clock::duration idle_timeout);

 private:
  std::unique_lock<std::mutex> begin_statement();
  Value read_visible(const std::string& key);
  void lock_key(const std::string& key);
  void check_unchanged(const std::string& key);
  void store_writes(Sequence sequence);
  void release_intents();
  void deactivate_transaction();

  Store& store_;
  const TransactionId id_;
  const Isolation isolation_;
  const Sequence snapshot_;

  // Held during each statement.
  std::mutex mutex_;
  Clock::time_point last_statement_time_ = Clock::now();
  bool is_active_ = true;
  ReadSet reads_;
  WriteSet writes_;
  std::set<std::string> locked_keys_;
};
