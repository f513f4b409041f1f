#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>

#include "transaction.h"

// Creates transactions, and tracks the open ones so that idle ones can expire. Thread-safe.
class TransactionTable {
 public:
  explicit TransactionTable(Store& store) : store_(store) {}

  std::shared_ptr<Transaction> begin_transaction(Isolation isolation);

  // Rolls `transaction` back unless it has committed.
  void end_transaction(const std::shared_ptr<Transaction>& transaction);

  void expire_transactions(Clock::duration idle_timeout);

 private:
  TransactionId allocate_id();

  Store& store_;
  std::atomic<TransactionId> last_id_{0};
  TransactionId last_unsynchronized_id_ = 0;

  std::mutex mutex_;
  std::set<std::shared_ptr<Transaction>> open_transactions_;
};
