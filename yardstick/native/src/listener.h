#pragma once

#include <cstdint>

#include "transaction_table.h"

// Listens on 127.0.0.1:`port`, and serves each connection in a thread of its own.
[[noreturn]] void serve_connections(uint16_t port, TransactionTable& transactions);
