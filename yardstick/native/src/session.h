#pragma once

#include "resp.h"
#include "transaction_table.h"

// Executes the commands of one connection. Destruction rolls its transaction back.
class Session {
 public:
  explicit Session(TransactionTable& transactions) : transactions_(transactions) {}
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() { end_transaction(); }

  // Returns the encoded reply.
  std::string execute_request(Request request);

 private:
  std::string execute_command(const Request& request);
  std::string execute_statement(const Request& request);
  std::string begin_transaction(const Request& request);
  std::string abort_transaction(const std::string& reason);
  void end_transaction();

  TransactionTable& transactions_;
  std::shared_ptr<Transaction> transaction_;
  bool is_read_only_ = false;
};
