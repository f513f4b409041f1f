#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// An open file. Every method throws StorageError if its system call fails.
class File {
 public:
  enum class Mode { kRead, kCreate };

  File(std::string path, Mode mode);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  const std::string& get_path() const { return path_; }

  // Returns fewer than `size` bytes only at the end of the file.
  std::string read_range(uint64_t offset, size_t size) const;
  std::string read_all() const;

  // Makes one write call, and returns the number of bytes written.
  size_t write_some(uint64_t offset, std::string_view bytes);
  void write_all(uint64_t offset, std::string_view bytes);
  void truncate_to(uint64_t size);
  void sync_data();
  void sync_all();

 private:
  const std::string path_;
  const int descriptor_;
};
