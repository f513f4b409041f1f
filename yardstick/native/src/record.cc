#include "record.h"

#include <array>

namespace {

enum RecordType : uint8_t { kPut = 1, kDelete = 2, kEndMarker = 3 };

constexpr size_t kChecksumSize = 4;
constexpr size_t kHeaderSize = kChecksumSize + 1 + 8 + 4 + 4;

constexpr std::array<uint32_t, 256> build_checksum_table() {
  std::array<uint32_t, 256> table{};
  for (uint32_t index = 0; index < table.size(); ++index) {
    uint32_t remainder = index;
    for (int bit = 0; bit < 8; ++bit)
      remainder = (remainder >> 1) ^ (remainder & 1 ? 0xEDB88320 : 0);
    table[index] = remainder;
  }
  return table;
}

uint32_t compute_checksum(std::string_view bytes) {
  static constexpr auto kTable = build_checksum_table();
  uint32_t remainder = ~0U;
  for (const unsigned char byte : bytes)
    remainder = kTable[(remainder ^ byte) & 0xFF] ^ (remainder >> 8);
  return ~remainder;
}

void encode_integer(uint64_t value, size_t size, std::string& output) {
  for (size_t index = 0; index < size; ++index) output += static_cast<char>(value >> (8 * index));
}

uint64_t consume_integer(std::string_view& input, size_t size) {
  uint64_t value = 0;
  for (size_t index = 0; index < size; ++index) {
    value |= uint64_t{static_cast<unsigned char>(input[index])} << (8 * index);
  }
  input.remove_prefix(size);
  return value;
}

void encode_record(RecordType type, Sequence sequence, std::string_view key, std::string_view value,
                   std::string& output) {
  std::string body;
  encode_integer(type, 1, body);
  encode_integer(sequence, 8, body);
  encode_integer(key.size(), 4, body);
  encode_integer(value.size(), 4, body);
  body.append(key).append(value);
  encode_integer(compute_checksum(body), kChecksumSize, output);
  output += body;
}

}  // namespace

void encode_version(const std::string& key, const Version& version, std::string& output) {
  encode_record(version.value ? kPut : kDelete, version.sequence, key, version.value.value_or(""),
                output);
}

void encode_end_marker(std::string& output) { encode_record(kEndMarker, 0, "", "", output); }

std::optional<Record> decode_record(std::string_view input) {
  if (input.size() < kHeaderSize) return std::nullopt;
  std::string_view rest = input;
  const uint64_t checksum = consume_integer(rest, kChecksumSize);
  const uint64_t type = consume_integer(rest, 1);
  const Sequence sequence = consume_integer(rest, 8);
  const size_t key_size = consume_integer(rest, 4);
  const size_t value_size = consume_integer(rest, 4);
  const size_t size = kHeaderSize + key_size + value_size;
  if (size > input.size() ||
      checksum != compute_checksum(input.substr(kChecksumSize, size - kChecksumSize))) {
    return std::nullopt;
  }
  Record record{type == kEndMarker, std::string(rest.substr(0, key_size)), {sequence, {}}, size};
  if (type == kPut) record.version.value = rest.substr(key_size, value_size);
  return record;
}
