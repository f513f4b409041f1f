#include "table.h"

#include "bugs.h"
#include "errors.h"
#include "record.h"

namespace {

Record require_record(std::string_view input, const File& file, uint64_t offset) {
  if (auto record = decode_record(input)) return std::move(*record);
  throw StorageError(file.get_path() + " has an invalid record at offset " +
                     std::to_string(offset));
}

}  // namespace

std::shared_ptr<const Table> Table::create_table(DataDirectory& directory, const ChainByKey& chains,
                                                 Origin origin) {
  std::string bytes;
  for (const auto& [key, chain] : chains) {
    for (const Version& version : chain) encode_version(key, version, bytes);
  }
  encode_end_marker(bytes);

  const uint64_t number = directory.allocate_file_number();
  File file(directory.get_table_path(number), File::Mode::kCreate);
  try {
    file.write_all(0, bytes);
    if (origin == Origin::kMemtable || !is_enabled(Bug::kUnsyncedCompactionOutput)) file.sync_all();
    directory.sync_entries();
    return std::make_shared<Table>(directory, number);
  } catch (const StorageError&) {
    remove_file(file.get_path());
    throw;
  }
}

Table::Table(const DataDirectory& directory, uint64_t number)
    : number_(number), file_(directory.get_table_path(number), File::Mode::kRead) {
  const std::string bytes = file_.read_all();
  for (uint64_t offset = 0;;) {
    const Record record = require_record(std::string_view(bytes).substr(offset), file_, offset);
    if (record.is_end_marker) return;
    index_[record.key].push_back({record.version.sequence, offset, record.encoded_size});
    last_sequence_ = std::max(last_sequence_, record.version.sequence);
    offset += record.encoded_size;
  }
}

Version Table::read_version(const Extent& extent) const {
  return require_record(file_.read_range(extent.offset, extent.size), file_, extent.offset).version;
}

std::optional<Version> Table::find_version(const std::string& key, Sequence snapshot) const {
  const auto entry = index_.find(key);
  const Extent* extent = entry == index_.end() ? nullptr : find_visible(entry->second, snapshot);
  return extent == nullptr ? std::nullopt : std::optional(read_version(*extent));
}

void Table::collect_range(const KeyRange& range, Sequence snapshot, VersionByKey& result) const {
  for (auto entry = index_.lower_bound(range.start);
       entry != index_.end() && entry->first < range.end; ++entry) {
    const Extent* extent = find_visible(entry->second, snapshot);
    if (extent != nullptr && result.count(entry->first) == 0)
      result.emplace(entry->first, read_version(*extent));
  }
}

void Table::append_chains(ChainByKey& chains) const {
  for (const auto& [key, extents] : index_) {
    for (const Extent& extent : extents) chains[key].push_back(read_version(extent));
  }
}
