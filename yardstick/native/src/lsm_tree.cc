#include "lsm_tree.h"

#include <algorithm>

#include "bugs.h"
#include "errors.h"
#include "recovery.h"

namespace {

Manifest build_manifest(uint64_t first_log_number, const TableList& tables) {
  Manifest manifest{first_log_number, {}};
  for (const auto& table : tables) manifest.table_numbers.push_back(table->get_number());
  return manifest;
}

// A tombstone is obsolete only if no table older than `inputs` exists.
ChainByKey merge_tables(const TableList& inputs, bool includes_oldest, Sequence horizon) {
  ChainByKey chains;
  std::for_each(inputs.rbegin(), inputs.rend(), [&](auto& table) { table->append_chains(chains); });
  const bool drops_tombstones = includes_oldest || is_enabled(Bug::kDroppedTombstone);
  for (auto& [key, chain] : chains) {
    prune_chain(chain, horizon);
    if (drops_tombstones && !chain.front().value && chain.front().sequence <= horizon)
      chain.erase(chain.begin());
  }
  return chains;
}

}  // namespace

LsmTree::LsmTree(const std::string& directory_path, size_t memtable_bytes)
    : directory_(directory_path), memtable_bytes_(memtable_bytes) {
  View view;
  view.tables = recover_tables(directory_);
  for (const auto& table : view.tables)
    recovered_sequence_ = std::max(recovered_sequence_, table->get_last_sequence());
  view.generations.push_back(create_generation());
  const Manifest manifest = build_manifest(view.generations.front()->log_number, view.tables);
  directory_.write_manifest(manifest);
  directory_.remove_unlisted_files(manifest);
  view_ = std::make_shared<View>(std::move(view));
}

std::shared_ptr<const View> LsmTree::get_view() {
  std::lock_guard lock(view_mutex_);
  return view_;
}

LsmTree::WriterPin LsmTree::pin_generation() {
  std::lock_guard lock(view_mutex_);
  return WriterPin(view_->generations.front());
}

void LsmTree::update_view(const std::function<void(View&)>& update) {
  std::lock_guard lock(view_mutex_);
  auto view = std::make_shared<View>(*view_);
  update(*view);
  view_ = std::move(view);
}

std::shared_ptr<Generation> LsmTree::create_generation() {
  const uint64_t number = directory_.allocate_file_number();
  return std::make_shared<Generation>(number, directory_.get_log_path(number));
}

void LsmTree::rotate_if_due(Clock::duration max_age) {
  std::unique_lock lock(rotation_mutex_, std::try_to_lock);
  if (!lock) return;
  const auto newest = get_view()->generations.front();
  const size_t size = newest->memtable.get_inserted_bytes();
  if (size == 0 || (size < memtable_bytes_ && Clock::now() - newest->creation_time < max_age))
    return;
  try {
    const auto generation = create_generation();
    if (!is_enabled(Bug::kUnsyncedLogEntry)) directory_.sync_entries();
    update_view([&](View& view) { view.generations.insert(view.generations.begin(), generation); });
  } catch (const StorageError& error) {
    log_error(error.what());
  }
}

void LsmTree::flush_generations(Sequence horizon) {
  for (auto view = get_view(); view->generations.size() > 1; view = get_view()) {
    Generation& oldest = *view->generations.back();
    if (oldest.writer_count > 0 && !is_enabled(Bug::kFlushIgnoresWriters)) return;
    oldest.memtable.prune_versions(horizon);
    install_flush(oldest, Table::create_table(directory_, oldest.memtable.copy_chains(),
                                              Table::Origin::kMemtable));
  }
}

void LsmTree::install_flush(const Generation& generation,
                            const std::shared_ptr<const Table>& table) {
  const std::string log_path = directory_.get_log_path(generation.log_number);
  if (is_enabled(Bug::kEarlyLogDeletion)) remove_file(log_path);
  std::lock_guard lock(manifest_mutex_);
  const auto current_view = get_view();
  TableList tables = current_view->tables;
  tables.insert(tables.begin(), table);
  write_manifest(generation.log_number + 1, tables, *table);
  if (is_enabled(Bug::kSplitFlushInstall)) {
    update_view([](View& view) { view.generations.pop_back(); });
    update_view([&](View& view) { view.tables = tables; });
  } else {
    update_view([&](View& view) {
      view.generations.pop_back();
      view.tables = tables;
    });
  }
  remove_file(log_path);
}

void LsmTree::compact_tables(bool is_major, Sequence horizon) {
  const auto view = get_view();
  TableList inputs = view->tables;
  if (!is_major && !inputs.empty()) inputs.pop_back();
  if (inputs.size() < 2) return;
  install_compaction(*view, inputs,
                     Table::create_table(directory_, merge_tables(inputs, is_major, horizon),
                                         Table::Origin::kCompaction));
  for (const auto& table : inputs) remove_file(table->get_path());
}

void LsmTree::install_compaction(const View& base_view, const TableList& inputs,
                                 const std::shared_ptr<const Table>& output) {
  std::lock_guard lock(manifest_mutex_);
  const auto current_view = get_view();
  TableList tables =
      is_enabled(Bug::kStaleCompactionView) ? base_view.tables : current_view->tables;
  const auto first_input = std::find(tables.begin(), tables.end(), inputs.front());
  tables.insert(tables.erase(first_input, first_input + inputs.size()), output);
  write_manifest(current_view->generations.back()->log_number, tables, *output);
  update_view([&](View& view) { view.tables = tables; });
}

// Removes the file of `new_table` if the manifest cannot be written.
void LsmTree::write_manifest(uint64_t first_log_number, const TableList& tables,
                             const Table& new_table) {
  try {
    directory_.write_manifest(build_manifest(first_log_number, tables));
  } catch (const StorageError&) {
    remove_file(new_table.get_path());
    throw;
  }
}
