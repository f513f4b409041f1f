#pragma once

#include <chrono>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

using Clock = std::chrono::steady_clock;

// A commit's position in the serialization order, from 1. A snapshot is the last one that it sees.
using Sequence = uint64_t;
constexpr Sequence kMaxSequence = std::numeric_limits<Sequence>::max();

// An absent value is a tombstone.
using Value = std::optional<std::string>;

struct Version {
  Sequence sequence = 0;
  Value value;
};

// The keys from `start` up to but excluding `end`.
struct KeyRange {
  std::string start;
  std::string end;

  bool contains_key(const std::string& key) const { return start <= key && key < end; }
};

using WriteSet = std::map<std::string, Value>;
using VersionByKey = std::map<std::string, Version>;

// The versions of one key, in ascending order of sequence.
using VersionChain = std::vector<Version>;
using ChainByKey = std::map<std::string, VersionChain>;

// Returns the newest element of the ascending `chain` that `snapshot` sees, or null.
template <typename Element>
const Element* find_visible(const std::vector<Element>& chain, Sequence snapshot) {
  for (auto element = chain.rbegin(); element != chain.rend(); ++element) {
    if (element->sequence <= snapshot) return &*element;
  }
  return nullptr;
}

// Removes the versions that no snapshot at or after `horizon` sees.
inline void prune_chain(VersionChain& chain, Sequence horizon) {
  if (const Version* oldest_visible = find_visible(chain, horizon)) {
    chain.erase(chain.begin(), chain.begin() + (oldest_visible - chain.data()));
  }
}
