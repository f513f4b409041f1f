#include "resp.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>

namespace {
constexpr size_t kMaxWordCount = 16;
constexpr size_t kMaxWordSize = 64 << 20;
constexpr size_t kMaxHeaderSize = 32;
}  // namespace

RespConnection::~RespConnection() { close(descriptor_); }

bool RespConnection::fill_buffer() {
  char bytes[16384];
  const ssize_t count = recv(descriptor_, bytes, sizeof bytes, 0);
  if (count > 0) buffer_.append(bytes, count);
  return count > 0 || (count < 0 && errno == EINTR);
}

std::optional<size_t> RespConnection::read_length(char type, size_t max_length) {
  size_t line_size;
  while ((line_size = buffer_.find("\r\n")) == std::string::npos) {
    if (buffer_.size() > kMaxHeaderSize || !fill_buffer()) return std::nullopt;
  }
  if (buffer_[0] != type) return std::nullopt;
  size_t length = 0;
  const char* line_end = buffer_.data() + line_size;
  const auto [number_end, error] = std::from_chars(buffer_.data() + 1, line_end, length);
  if (error != std::errc() || number_end != line_end || length > max_length) return std::nullopt;
  buffer_.erase(0, line_size + 2);
  return length;
}

std::optional<Request> RespConnection::read_request() {
  const auto word_count = read_length('*', kMaxWordCount);
  if (!word_count || *word_count == 0) return std::nullopt;
  Request request;
  while (request.size() < *word_count) {
    const auto size = read_length('$', kMaxWordSize);
    if (!size) return std::nullopt;
    while (buffer_.size() < *size + 2) {
      if (!fill_buffer()) return std::nullopt;
    }
    request.push_back(buffer_.substr(0, *size));
    buffer_.erase(0, *size + 2);
  }
  return request;
}

bool RespConnection::write_reply(const std::string& reply) {
  for (size_t offset = 0; offset < reply.size();) {
    const ssize_t count =
        send(descriptor_, reply.data() + offset, reply.size() - offset, MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) return false;
    if (count > 0) offset += count;
  }
  return true;
}

std::string encode_bulk_string(const std::optional<std::string>& value) {
  return value ? "$" + std::to_string(value->size()) + "\r\n" + *value + "\r\n" : "$-1\r\n";
}

std::string encode_array(const std::vector<std::string>& values) {
  std::string reply = "*" + std::to_string(values.size()) + "\r\n";
  for (const std::string& value : values) reply += encode_bulk_string(value);
  return reply;
}
