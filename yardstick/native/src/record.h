#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "version.h"

// The unit of logs and tables: CRC-32, type, sequence, key size, value size, key and value.
// Integers are little-endian. An end marker follows each commit in a log, and ends a table.
struct Record {
  bool is_end_marker = false;
  std::string key;
  Version version;
  size_t encoded_size = 0;
};

void encode_version(const std::string& key, const Version& version, std::string& output);
void encode_end_marker(std::string& output);

// Returns the first record of `input`, or nothing if it is incomplete or fails its checksum.
std::optional<Record> decode_record(std::string_view input);
