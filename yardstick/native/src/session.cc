#include "session.h"

#include <cctype>

#include "errors.h"

namespace {

constexpr char kOkReply[] = "+OK\r\n";

bool matches_command(const Request& request, const char* name, size_t argument_count) {
  return request[0] == name && request.size() == argument_count + 1;
}

std::string encode_error(const std::string& message) { return "-ERR " + message + "\r\n"; }

std::string encode_rows(const std::map<std::string, std::string>& rows) {
  std::vector<std::string> words;
  for (const auto& [key, value] : rows) {
    words.push_back(key);
    words.push_back(value);
  }
  return encode_array(words);
}

}  // namespace

std::string Session::execute_request(Request request) {
  for (char& letter : request[0]) letter = std::toupper(static_cast<unsigned char>(letter));
  try {
    return execute_command(request);
  } catch (const AbortError& error) {
    return abort_transaction(error.what());
  } catch (const StorageError& error) {
    log_error(error.what());
    return abort_transaction("storage error");
  }
}

std::string Session::execute_command(const Request& request) {
  if (matches_command(request, "PING", 0)) return "+PONG\r\n";
  if (matches_command(request, "BUILD", 0)) return encode_bulk_string("native");
  if (matches_command(request, "FEATURES", 0))
    return encode_array({"append", "delete", "scan", "lock", "read-only"});
  if (matches_command(request, "BEGIN", 1) || matches_command(request, "BEGIN", 2))
    return begin_transaction(request);
  if (matches_command(request, "ROLLBACK", 0)) {
    end_transaction();
    return kOkReply;
  }
  return transaction_ ? execute_statement(request)
                      : encode_error("unknown command, or no open transaction");
}

std::string Session::execute_statement(const Request& request) {
  if (matches_command(request, "GET", 1))
    return encode_bulk_string(transaction_->read_key(request[1]));
  if (matches_command(request, "SCAN", 2))
    return encode_rows(transaction_->scan_range({request[1], request[2]}));
  if (matches_command(request, "COMMIT", 0)) {
    transaction_->commit_writes();
    end_transaction();
    return kOkReply;
  }
  if (is_read_only_) return encode_error("command is invalid in a read-only transaction");
  if (matches_command(request, "GETFORUPDATE", 1))
    return encode_bulk_string(transaction_->read_for_update(request[1]));
  if (matches_command(request, "PUT", 2)) {
    transaction_->write_key(request[1], request[2]);
  } else if (matches_command(request, "APPEND", 2)) {
    transaction_->append_suffix(request[1], request[2]);
  } else if (matches_command(request, "DELETE", 1)) {
    transaction_->write_key(request[1], std::nullopt);
  } else {
    return encode_error("unknown command, or wrong argument count");
  }
  return kOkReply;
}

std::string Session::begin_transaction(const Request& request) {
  if (transaction_) return encode_error("a transaction is already open");
  const bool is_serializable = request[1] == "serializable";
  if (!is_serializable && request[1] != "snapshot-isolation")
    return encode_error("level must be serializable or snapshot-isolation");
  is_read_only_ = request.size() == 3;
  if (is_read_only_ && request[2] != "read-only") return encode_error("mode must be read-only");
  transaction_ = transactions_.begin_transaction(is_serializable ? Isolation::kSerializable
                                                                 : Isolation::kSnapshot);
  return kOkReply;
}

std::string Session::abort_transaction(const std::string& reason) {
  end_transaction();
  return "-ABORTED " + reason + "\r\n";
}

void Session::end_transaction() {
  if (transaction_) transactions_.end_transaction(transaction_);
  transaction_.reset();
}
