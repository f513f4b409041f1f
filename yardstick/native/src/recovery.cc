#include "recovery.h"

#include "bugs.h"
#include "memtable.h"
#include "record.h"

namespace {

void apply_batch(VersionByKey& batch, Memtable& memtable) {
  for (auto& [key, version] : batch) memtable.insert_version(key, std::move(version));
  batch.clear();
}

// Stops at the first invalid record. Only the last group can have one, and it was not acknowledged.
void replay_log(const std::string& path, Memtable& memtable) {
  const std::string bytes = File(path, File::Mode::kRead).read_all();
  std::string_view input = bytes;
  VersionByKey batch;
  while (auto record = decode_record(input)) {
    input.remove_prefix(record->encoded_size);
    if (record->is_end_marker) {
      apply_batch(batch, memtable);
    } else {
      batch.emplace(std::move(record->key), std::move(record->version));
    }
  }
  if (is_enabled(Bug::kIncompleteBatchReplay)) apply_batch(batch, memtable);
}

}  // namespace

std::vector<std::shared_ptr<const Table>> recover_tables(DataDirectory& directory) {
  // A killed process may have left a rename that is not durable.
  directory.sync_entries();
  const Manifest manifest = directory.read_manifest();
  Memtable memtable;
  for (const uint64_t number : directory.list_log_numbers()) {
    if (number >= manifest.first_log_number) replay_log(directory.get_log_path(number), memtable);
  }
  std::vector<std::shared_ptr<const Table>> tables;
  if (memtable.get_inserted_bytes() > 0) {
    memtable.prune_versions(kMaxSequence);
    tables.push_back(
        Table::create_table(directory, memtable.copy_chains(), Table::Origin::kMemtable));
  }
  for (const uint64_t number : manifest.table_numbers)
    tables.push_back(std::make_shared<Table>(directory, number));
  return tables;
}
