#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <string>
#include <unordered_map>

using TransactionId = uint64_t;

// Exclusive, reentrant write locks on keys. Nobody waits for one, so there are no deadlocks.
// Thread-safe.
class IntentTable {
 public:
  // Returns false if a transaction other than `owner` holds the intent.
  bool acquire_intent(const std::string& key, TransactionId owner);
  void release_intent(const std::string& key);

 private:
  struct Stripe {
    std::mutex mutex;
    std::unordered_map<std::string, TransactionId> owners;
  };

  Stripe& get_stripe(const std::string& key);

  std::array<Stripe, 32> stripes_;
};
