#pragma once

#include "transaction_table.h"

// Starts the threads of flushes, compaction, garbage collection and expiry. They run until the
// process ends, so `store` and `transactions` must never be destroyed.
void start_maintenance(Store& store, TransactionTable& transactions);
