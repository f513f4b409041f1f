#include "data_directory.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "errors.h"
#include "file.h"

DataDirectory::DataDirectory(std::string path) : path_(std::move(path)) {
  uint64_t last_number = read_manifest().first_log_number;
  for (const char* extension : {".log", ".table"}) {
    for (const uint64_t number : list_file_numbers(extension))
      last_number = std::max(last_number, number);
  }
  last_file_number_ = last_number;
}

std::string DataDirectory::get_log_path(uint64_t number) const {
  return path_ + "/" + std::to_string(number) + ".log";
}

std::string DataDirectory::get_table_path(uint64_t number) const {
  return path_ + "/" + std::to_string(number) + ".table";
}

std::vector<uint64_t> DataDirectory::list_file_numbers(const std::string& extension) const {
  std::vector<uint64_t> numbers;
  for (const auto& entry : std::filesystem::directory_iterator(path_)) {
    if (entry.path().extension() == extension) numbers.push_back(std::stoull(entry.path().stem()));
  }
  std::sort(numbers.begin(), numbers.end());
  return numbers;
}

Manifest DataDirectory::read_manifest() const {
  Manifest manifest;
  const std::string path = path_ + "/MANIFEST";
  if (!std::filesystem::exists(path)) return manifest;
  std::istringstream input(File(path, File::Mode::kRead).read_all());
  if (!(input >> manifest.first_log_number)) throw StorageError(path + " has no log number");
  for (uint64_t number; input >> number;) manifest.table_numbers.push_back(number);
  return manifest;
}

void DataDirectory::write_manifest(const Manifest& manifest) {
  std::string text = std::to_string(manifest.first_log_number) + "\n";
  for (const uint64_t number : manifest.table_numbers) text += std::to_string(number) + "\n";
  File file(path_ + "/MANIFEST.new", File::Mode::kCreate);
  file.write_all(0, text);
  file.sync_all();
  try {
    std::filesystem::rename(file.get_path(), path_ + "/MANIFEST");
    sync_entries();
  } catch (const std::runtime_error& error) {
    // Either manifest may be the durable one.
    exit_with_error(error.what());
  }
}

void DataDirectory::sync_entries() const { File(path_, File::Mode::kRead).sync_all(); }

void DataDirectory::remove_unlisted_files(const Manifest& manifest) const {
  for (const uint64_t number : list_log_numbers()) {
    if (number < manifest.first_log_number) remove_file(get_log_path(number));
  }
  const auto& listed = manifest.table_numbers;
  for (const uint64_t number : list_file_numbers(".table")) {
    if (std::count(listed.begin(), listed.end(), number) == 0) remove_file(get_table_path(number));
  }
}

void remove_file(const std::string& path) { unlink(path.c_str()); }
