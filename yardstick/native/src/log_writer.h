#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <string>

#include "file.h"
#include "version.h"

// One write-ahead log file with group commit: the first committer that finds no write in progress
// becomes the leader, and writes and syncs all batches that have queued. Thread-safe.
class LogWriter {
 public:
  explicit LogWriter(const std::string& path) : file_(path, File::Mode::kCreate) {}

  // Returns when the batch is durable. If it throws StorageError, the batch is durably absent.
  void append_batch(Sequence sequence, const WriteSet& writes);

 private:
  struct Group {
    std::string bytes;
    std::optional<std::string> error_message;
  };

  void lead_group(std::unique_lock<std::mutex>& lock);
  std::optional<std::string> write_group(const std::string& bytes);
  void sync_log();

  // Only the leader uses these.
  File file_;
  uint64_t durable_size_ = 0;

  std::mutex mutex_;
  std::condition_variable group_completed_;
  std::shared_ptr<Group> open_group_ = std::make_shared<Group>();
  uint64_t last_ticket_ = 0;
  uint64_t completed_ticket_ = 0;
  bool has_leader_ = false;
};
