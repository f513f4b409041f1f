#include "file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "errors.h"

namespace {

// Repeats `call` after EINTR, and returns its result.
template <typename Call>
auto run_system_call(const char* name, const std::string& path, Call call) {
  while (true) {
    const auto result = call();
    if (result >= 0) return result;
    const int error_number = errno;
    if (error_number != EINTR) {
      throw StorageError(name + (" " + path) + ": " +
                         std::generic_category().message(error_number));
    }
  }
}

int open_file(const std::string& path, File::Mode mode) {
  const int flags = mode == File::Mode::kRead ? O_RDONLY : O_RDWR | O_CREAT | O_TRUNC;
  return run_system_call("open", path, [&] { return open(path.c_str(), flags, 0644); });
}

}  // namespace

File::File(std::string path, Mode mode)
    : path_(std::move(path)), descriptor_(open_file(path_, mode)) {}

File::~File() { close(descriptor_); }

std::string File::read_range(uint64_t offset, size_t size) const {
  std::string bytes(size, '\0');
  size_t read_size = 0;
  while (read_size < size) {
    const ssize_t count = run_system_call("read", path_, [&] {
      return pread(descriptor_, bytes.data() + read_size, size - read_size, offset + read_size);
    });
    if (count == 0) break;
    read_size += count;
  }
  bytes.resize(read_size);
  return bytes;
}

std::string File::read_all() const {
  struct stat status {};
  run_system_call("stat", path_, [&] { return fstat(descriptor_, &status); });
  return read_range(0, status.st_size);
}

size_t File::write_some(uint64_t offset, std::string_view bytes) {
  return run_system_call("write", path_,
                         [&] { return pwrite(descriptor_, bytes.data(), bytes.size(), offset); });
}

void File::write_all(uint64_t offset, std::string_view bytes) {
  for (size_t written_size = 0; written_size < bytes.size();) {
    written_size += write_some(offset + written_size, bytes.substr(written_size));
  }
}

void File::truncate_to(uint64_t size) {
  run_system_call("truncate", path_, [&] { return ftruncate(descriptor_, size); });
}

void File::sync_data() {
  run_system_call("fdatasync", path_, [&] { return fdatasync(descriptor_); });
}

void File::sync_all() {
  run_system_call("fsync", path_, [&] { return fsync(descriptor_); });
}
