#include "view.h"

Version View::find_version(const std::string& key, Sequence snapshot) const {
  for (const auto& generation : generations) {
    if (auto version = generation->memtable.find_version(key, snapshot)) return *version;
  }
  for (const auto& table : tables) {
    if (auto version = table->find_version(key, snapshot)) return *version;
  }
  return {};
}

VersionByKey View::scan_range(const KeyRange& range, Sequence snapshot) const {
  VersionByKey result;
  for (const auto& generation : generations)
    generation->memtable.collect_range(range, snapshot, result);
  for (const auto& table : tables) table->collect_range(range, snapshot, result);
  return result;
}
