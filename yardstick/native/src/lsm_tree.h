#pragma once

#include <functional>
#include <mutex>

#include "data_directory.h"
#include "view.h"

// Owns the current view, and keeps the manifest consistent with it. Thread-safe, but only one
// thread may flush, and only one may compact.
class LsmTree {
 public:
  // Delays the flush of a generation while a commit writes to it.
  class WriterPin {
   public:
    explicit WriterPin(std::shared_ptr<Generation> generation)
        : generation_(std::move(generation)) {
      ++generation_->writer_count;
    }
    WriterPin(const WriterPin&) = delete;
    WriterPin& operator=(const WriterPin&) = delete;
    ~WriterPin() { --generation_->writer_count; }

    Generation* operator->() const { return generation_.get(); }

   private:
    const std::shared_ptr<Generation> generation_;
  };

  // Recovers the database in `directory_path`.
  LsmTree(const std::string& directory_path, size_t memtable_bytes);

  Sequence get_recovered_sequence() const { return recovered_sequence_; }
  std::shared_ptr<const View> get_view();
  WriterPin pin_generation();

  // Starts a new generation if the newest is full, or has data and is older than `max_age`.
  // After a storage error, the newest stays in use.
  void rotate_if_due(Clock::duration max_age = Clock::duration::max());

  // Moves the sealed generations that have no writers to tables, oldest first.
  void flush_generations(Sequence horizon);

  // Merges all tables if `is_major`, and otherwise all but the oldest, which is usually the
  // largest.
  void compact_tables(bool is_major, Sequence horizon);

 private:
  std::shared_ptr<Generation> create_generation();
  void update_view(const std::function<void(View&)>& update);
  void install_flush(const Generation& generation, const std::shared_ptr<const Table>& table);
  void install_compaction(const View& base_view, const TableList& inputs,
                          const std::shared_ptr<const Table>& output);
  void write_manifest(uint64_t first_log_number, const TableList& tables, const Table& new_table);

  DataDirectory directory_;
  const size_t memtable_bytes_;
  Sequence recovered_sequence_ = 0;

  std::mutex rotation_mutex_;
  // Serializes changes of the manifest and of the view's tables. It precedes view_mutex_.
  std::mutex manifest_mutex_;
  std::mutex view_mutex_;
  std::shared_ptr<const View> view_;
};
