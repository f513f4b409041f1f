#include "intent_table.h"

IntentTable::Stripe& IntentTable::get_stripe(const std::string& key) {
  return stripes_[std::hash<std::string>()(key) % stripes_.size()];
}

bool IntentTable::acquire_intent(const std::string& key, TransactionId owner) {
  Stripe& stripe = get_stripe(key);
  std::lock_guard lock(stripe.mutex);
  return stripe.owners.try_emplace(key, owner).first->second == owner;
}

void IntentTable::release_intent(const std::string& key) {
  Stripe& stripe = get_stripe(key);
  std::lock_guard lock(stripe.mutex);
  stripe.owners.erase(key);
}
