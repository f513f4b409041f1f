#include "log_writer.h"

#include <utility>

#include "bugs.h"
#include "errors.h"
#include "record.h"

void LogWriter::append_batch(Sequence sequence, const WriteSet& writes) {
  std::string bytes;
  for (const auto& [key, value] : writes) encode_version(key, {sequence, value}, bytes);
  encode_end_marker(bytes);

  std::unique_lock lock(mutex_);
  const std::shared_ptr<Group> group = open_group_;
  group->bytes += bytes;
  const uint64_t ticket = ++last_ticket_;
  group_completed_.wait(lock, [&] { return completed_ticket_ >= ticket || !has_leader_; });
  if (completed_ticket_ < ticket) lead_group(lock);
  if (group->error_message) throw StorageError(*group->error_message);
}

void LogWriter::lead_group(std::unique_lock<std::mutex>& lock) {
  has_leader_ = true;
  const std::shared_ptr<Group> group = std::exchange(open_group_, std::make_shared<Group>());
  const uint64_t group_ticket = last_ticket_;
  lock.unlock();
  auto error_message = write_group(group->bytes);
  lock.lock();
  group->error_message = std::move(error_message);
  completed_ticket_ = is_enabled(Bug::kGroupCommitOvershoot) ? last_ticket_ : group_ticket;
  has_leader_ = false;
  group_completed_.notify_all();
}

// Returns the error message if the write failed and was undone.
std::optional<std::string> LogWriter::write_group(const std::string& bytes) {
  std::optional<std::string> error_message;
  try {
    if (is_enabled(Bug::kIgnoredShortWrite)) {
      file_.write_some(durable_size_, bytes);
    } else {
      file_.write_all(durable_size_, bytes);
    }
    durable_size_ += bytes.size();
  } catch (const StorageError& error) {
    error_message = error.what();
  }
  try {
    if (error_message) file_.truncate_to(durable_size_);
    sync_log();
  } catch (const StorageError& error) {
    exit_with_error(error.what());
  }
  return error_message;
}

void LogWriter::sync_log() {
  try {
    file_.sync_data();
  } catch (const StorageError& error) {
    // The kernel may have marked the unwritten pages clean, so a second call proves nothing.
    if (!is_enabled(Bug::kRetriedSync)) throw;
    log_error(error.what());
    file_.sync_data();
  }
}
