#include "maintenance.h"

#include <thread>

#include "errors.h"

namespace {

using namespace std::chrono_literals;

constexpr auto kFlushInterval = 500ms;
constexpr auto kMaxMemtableAge = 5s;
constexpr auto kCompactionInterval = 2s;
constexpr auto kMajorCompactionInterval = 120s;
constexpr size_t kCompactionTableCount = 4;
constexpr auto kGarbageCollectionInterval = 1s;
constexpr auto kConflictRetention = 10s;
constexpr auto kExpiryInterval = 5s;
constexpr auto kIdleTimeout = 60s;

// A task that fails leaves the database unchanged, and is repeated after `interval`.
void start_periodic_task(Clock::duration interval, std::function<void()> task) {
  std::thread([interval, task = std::move(task)] {
    while (true) {
      std::this_thread::sleep_for(interval);
      try {
        task();
      } catch (const StorageError& error) {
        log_error(error.what());
      }
    }
  }).detach();
}

void flush_memtables(Store& store) {
  store.tree.rotate_if_due(kMaxMemtableAge);
  store.tree.flush_generations(store.snapshots.get_horizon());
}

void compact_if_due(Store& store, Clock::time_point& last_major_time) {
  const bool is_major = Clock::now() - last_major_time >= kMajorCompactionInterval;
  if (!is_major && store.tree.get_view()->tables.size() < kCompactionTableCount) return;
  store.tree.compact_tables(is_major, store.snapshots.get_horizon());
  if (is_major) last_major_time = Clock::now();
}

void collect_garbage(Store& store) {
  const Sequence horizon = store.snapshots.get_horizon();
  const auto view = store.tree.get_view();
  for (const auto& generation : view->generations) generation->memtable.prune_versions(horizon);
  store.conflicts.prune_commits(horizon, kConflictRetention);
}

}  // namespace

void start_maintenance(Store& store, TransactionTable& transactions) {
  start_periodic_task(kFlushInterval, [&store] { flush_memtables(store); });
  start_periodic_task(kCompactionInterval, [&store, last_major_time = Clock::now()]() mutable {
    compact_if_due(store, last_major_time);
  });
  start_periodic_task(kGarbageCollectionInterval, [&store] { collect_garbage(store); });
  start_periodic_task(kExpiryInterval,
                      [&transactions] { transactions.expire_transactions(kIdleTimeout); });
}
