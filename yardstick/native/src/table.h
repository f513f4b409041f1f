#pragma once

#include <memory>

#include "data_directory.h"
#include "file.h"
#include "version.h"

// An immutable file of versions, sorted by key and sequence. Its index is in memory, and values are
// read on demand. It stays readable after the file is removed. Thread-safe.
class Table {
 public:
  enum class Origin { kMemtable, kCompaction };

  // Writes `chains` to a new durable file, and opens it.
  static std::shared_ptr<const Table> create_table(DataDirectory& directory,
                                                   const ChainByKey& chains, Origin origin);

  Table(const DataDirectory& directory, uint64_t number);

  uint64_t get_number() const { return number_; }
  const std::string& get_path() const { return file_.get_path(); }
  Sequence get_last_sequence() const { return last_sequence_; }

  std::optional<Version> find_version(const std::string& key, Sequence snapshot) const;

  // Adds the visible version of each key in `range` that `result` does not have yet.
  void collect_range(const KeyRange& range, Sequence snapshot, VersionByKey& result) const;

  // Appends all versions to `chains`, which must hold only older ones.
  void append_chains(ChainByKey& chains) const;

 private:
  struct Extent {
    Sequence sequence;
    uint64_t offset;
    size_t size;
  };

  Version read_version(const Extent& extent) const;

  const uint64_t number_;
  const File file_;
  std::map<std::string, std::vector<Extent>> index_;
  Sequence last_sequence_ = 0;
};
