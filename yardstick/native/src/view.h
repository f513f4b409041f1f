#pragma once

#include <atomic>
#include <memory>

#include "log_writer.h"
#include "memtable.h"
#include "table.h"

// A memtable, and the log that makes it durable. All but the newest generation are sealed: they
// admit no new writers.
struct Generation {
  Generation(uint64_t number, const std::string& log_path) : log_number(number), log(log_path) {}

  const uint64_t log_number;
  const Clock::time_point creation_time = Clock::now();
  LogWriter log;
  Memtable memtable;
  // The commits that were admitted, and may not have reached the memtable.
  std::atomic<int> writer_count{0};
};

using TableList = std::vector<std::shared_ptr<const Table>>;

// The layers of the tree at one moment, newest first. Write intents serialize the commits of a key,
// so its versions in one layer are newer than those in all later layers.
struct View {
  std::vector<std::shared_ptr<Generation>> generations;
  TableList tables;

  // Returns a tombstone with sequence 0 if `snapshot` sees no version.
  Version find_version(const std::string& key, Sequence snapshot) const;
  VersionByKey scan_range(const KeyRange& range, Sequence snapshot) const;
};
