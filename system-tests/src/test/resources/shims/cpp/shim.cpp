// A multi-version store. STORE_MODE is snapshot, lost-update (no conflict check) or locking.
#include <isofarm.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

using Value = std::optional<std::string>;

struct Transaction {
  int snapshot;
  std::map<std::string, Value> writes;
  std::map<std::string, std::map<std::string, Value>> savepoints;
};

static const std::string mode = getenv("STORE_MODE");
static std::mutex store_mutex, transaction_mutex;
static std::map<std::string, std::map<int, Value>> versions_by_key;
static int last_timestamp;

static std::string copy_bytes(isofarm_bytes bytes) { return {bytes.data, bytes.size}; }
static Transaction& get_transaction(isofarm_call* call) { return *(Transaction*)call->transaction; }

static Value read_value(Transaction& transaction, const std::string& key) {
  if (transaction.writes.count(key)) return transaction.writes[key];
  std::lock_guard guard(store_mutex);
  auto& versions = versions_by_key[key];
  auto next = versions.upper_bound(transaction.snapshot);
  return next == versions.begin() ? std::nullopt : std::prev(next)->second;
}

static isofarm_status write_value(isofarm_call* call, Value value) {
  get_transaction(call).writes[copy_bytes(call->key)] = value;
  std::lock_guard guard(store_mutex);
  auto& versions = versions_by_key[copy_bytes(call->key)];
  bool conflicts = versions.upper_bound(get_transaction(call).snapshot) != versions.end();
  return conflicts && mode == "snapshot" ? ISOFARM_ABORTED : ISOFARM_OK;
}

static std::vector<std::string> list_keys(isofarm_call* call) {
  std::lock_guard guard(store_mutex);
  std::vector<std::string> keys;
  auto end = versions_by_key.lower_bound(copy_bytes(call->end));
  for (auto row = versions_by_key.lower_bound(copy_bytes(call->key)); row != end; ++row) {
    keys.push_back(row->first);
  }
  return keys;
}

static isofarm_status end_transaction(isofarm_call* call) {
  delete &get_transaction(call);
  if (mode == "locking") transaction_mutex.unlock();
  return ISOFARM_OK;
}

isofarm_store isofarm_open_store(const char*) {
  isofarm_store store = {};
  store.database = new char;  // Like a real handle, it is never freed, which is no leak to report.
  store.build = mode.c_str();
  store.levels = "snapshot-isolation read-committed";
  store.has_read_only = true;
  store.has_lock_waits = mode == "locking";
  store.begin = [](isofarm_call* call) {
    if (mode == "locking") transaction_mutex.lock();
    std::lock_guard guard(store_mutex);
    call->transaction = new Transaction{last_timestamp, {}, {}};
    return ISOFARM_OK;
  };
  store.get = store.get_for_update = [](isofarm_call* call) {
    Value value = read_value(get_transaction(call), copy_bytes(call->key));
    if (value) isofarm_return_value(call, value->data(), value->size());
    return ISOFARM_OK;
  };
  store.put = [](isofarm_call* call) { return write_value(call, copy_bytes(call->value)); };
  store.remove = [](isofarm_call* call) { return write_value(call, std::nullopt); };
  store.append = [](isofarm_call* call) {
    Value prefix = read_value(get_transaction(call), copy_bytes(call->key));
    return write_value(call, prefix.value_or("") + copy_bytes(call->value));
  };
  store.scan = [](isofarm_call* call) {
    std::vector<std::string> keys = list_keys(call);
    if (call->is_reverse) std::reverse(keys.begin(), keys.end());
    size_t row_count = 0;
    for (auto& key : keys) {
      Value value = read_value(get_transaction(call), key);
      if (value && row_count++ < call->limit) {
        isofarm_return_row(call, key.data(), key.size(), value->data(), value->size());
      }
    }
    return ISOFARM_OK;
  };
  store.has_reverse_scan = store.has_scan_limit = true;
  store.remove_range = [](isofarm_call* call) {
    for (auto& key : list_keys(call)) get_transaction(call).writes[key] = std::nullopt;
    return ISOFARM_OK;
  };
  store.savepoint = [](isofarm_call* call) {
    get_transaction(call).savepoints[copy_bytes(call->key)] = get_transaction(call).writes;
    return ISOFARM_OK;
  };
  store.rollback_to = [](isofarm_call* call) {
    auto& savepoints = get_transaction(call).savepoints;
    if (!savepoints.count(copy_bytes(call->key))) return isofarm_fail(call, "no such savepoint");
    get_transaction(call).writes = savepoints[copy_bytes(call->key)];
    return ISOFARM_OK;
  };
  store.put_if = [](isofarm_call* call) {
    Value value = read_value(get_transaction(call), copy_bytes(call->key));
    call->is_written = value == copy_bytes(call->expected);
    return call->is_written ? write_value(call, copy_bytes(call->value)) : ISOFARM_OK;
  };
  store.commit = [](isofarm_call* call) {
    std::lock_guard guard(store_mutex);
    Transaction& transaction = get_transaction(call);
    bool conflicts = false;
    for (auto& [key, value] : transaction.writes) {
      auto& versions = versions_by_key[key];
      conflicts |=
          mode == "snapshot" && versions.upper_bound(transaction.snapshot) != versions.end();
    }
    last_timestamp++;
    for (auto& [key, value] : transaction.writes) {
      if (!conflicts) versions_by_key[key][last_timestamp] = value;
    }
    end_transaction(call);
    return conflicts ? ISOFARM_ABORTED : ISOFARM_OK;
  };
  store.rollback = end_transaction;
  store.reset = [](isofarm_call*) {
    std::lock_guard guard(store_mutex);
    versions_by_key.clear();
    return ISOFARM_OK;
  };
  store.tasks = "compact";
  store.run_task = [](isofarm_call*) { return ISOFARM_OK; };
  return store;
}

#ifndef ISOFARM_TEST
int main(int, char** arguments) {
  return isofarm_serve(isofarm_open_store(""), atoi(arguments[1]));
}
#endif
