#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

// Lists the files that hold the database.
struct Manifest {
  // The content of all logs with lower numbers is in tables.
  uint64_t first_log_number = 0;
  // Newest first.
  std::vector<uint64_t> table_numbers;
};

// Names the files NUMBER.log, NUMBER.table and MANIFEST. Thread-safe, except for write_manifest.
class DataDirectory {
 public:
  explicit DataDirectory(std::string path);

  uint64_t allocate_file_number() { return ++last_file_number_; }
  std::string get_log_path(uint64_t number) const;
  std::string get_table_path(uint64_t number) const;

  // Returns the numbers in ascending order.
  std::vector<uint64_t> list_log_numbers() const { return list_file_numbers(".log"); }

  Manifest read_manifest() const;

  // Replaces the manifest atomically and durably. If it throws, the old manifest is unchanged.
  void write_manifest(const Manifest& manifest);

  void sync_entries() const;
  void remove_unlisted_files(const Manifest& manifest) const;

 private:
  std::vector<uint64_t> list_file_numbers(const std::string& extension) const;

  const std::string path_;
  std::atomic<uint64_t> last_file_number_{0};
};

// Ignores errors, because recovery removes every file that the manifest does not list.
void remove_file(const std::string& path);
