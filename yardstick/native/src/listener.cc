#include "listener.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>
#include <system_error>
#include <thread>

#include "errors.h"
#include "session.h"

namespace {

[[noreturn]] void exit_with_errno(const char* call_name) {
  const int error_number = errno;
  exit_with_error(call_name + (": " + std::generic_category().message(error_number)));
}

void enable_option(int descriptor, int level, int option) {
  const int value = 1;
  setsockopt(descriptor, level, option, &value, sizeof value);
}

int open_listener(uint16_t port) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (listener < 0) exit_with_errno("socket");
  enable_option(listener, SOL_SOCKET, SO_REUSEADDR);
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_port = htons(port);
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  if (bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address) < 0)
    exit_with_errno("bind");
  if (listen(listener, SOMAXCONN) < 0) exit_with_errno("listen");
  return listener;
}

void serve_connection(int descriptor, TransactionTable& transactions) {
  enable_option(descriptor, IPPROTO_TCP, TCP_NODELAY);
  RespConnection connection(descriptor);
  Session session(transactions);
  while (auto request = connection.read_request()) {
    if (!connection.write_reply(session.execute_request(std::move(*request)))) return;
  }
}

}  // namespace

void serve_connections(uint16_t port, TransactionTable& transactions) {
  const int listener = open_listener(port);
  while (true) {
    const int descriptor = accept(listener, nullptr, nullptr);
    if (descriptor >= 0) {
      std::thread(serve_connection, descriptor, std::ref(transactions)).detach();
    } else if (errno != EINTR && errno != ECONNABORTED) {
      exit_with_errno("accept");
    }
  }
}
