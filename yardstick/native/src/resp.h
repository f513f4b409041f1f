#pragma once

#include <optional>
#include <string>
#include <vector>

using Request = std::vector<std::string>;

// Owns a socket that carries RESP2.
class RespConnection {
 public:
  explicit RespConnection(int descriptor) : descriptor_(descriptor) {}
  RespConnection(const RespConnection&) = delete;
  RespConnection& operator=(const RespConnection&) = delete;
  ~RespConnection();

  // Returns nothing if the connection has ended, or the request is malformed or too large.
  std::optional<Request> read_request();

  // Returns false if the connection has ended.
  bool write_reply(const std::string& reply);

 private:
  bool fill_buffer();
  std::optional<size_t> read_length(char type, size_t max_length);

  const int descriptor_;
  std::string buffer_;
};

std::string encode_bulk_string(const std::optional<std::string>& value);
std::string encode_array(const std::vector<std::string>& values);
