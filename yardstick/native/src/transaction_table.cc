#include "transaction_table.h"

#include "bugs.h"

TransactionId TransactionTable::allocate_id() {
  return is_enabled(Bug::kDuplicateTransactionId) ? ++last_unsynchronized_id_ : ++last_id_;
}

std::shared_ptr<Transaction> TransactionTable::begin_transaction(Isolation isolation) {
  auto transaction = std::make_shared<Transaction>(store_, allocate_id(), isolation);
  std::lock_guard lock(mutex_);
  open_transactions_.insert(transaction);
  return transaction;
}

void TransactionTable::end_transaction(const std::shared_ptr<Transaction>& transaction) {
  transaction->release_resources();
  std::lock_guard lock(mutex_);
  open_transactions_.erase(transaction);
}

void TransactionTable::expire_transactions(Clock::duration idle_timeout) {
  std::unique_lock lock(mutex_);
  const auto transactions = open_transactions_;
  lock.unlock();
  for (const auto& transaction : transactions) transaction->expire_if_idle(idle_timeout);
}
