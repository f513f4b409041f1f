// A store whose replies show the order of its calls; see ShimScheduleIT.
// Usage: store TIMEOUT_MILLIS SCRIPT
#include <isofarm.h>

#include <atomic>
#include <chrono>
#include <string>
#include <thread>

using namespace std::chrono_literals;

static std::atomic<int> event_count, open_count;

static isofarm_status get_value(isofarm_call* call) {
  std::string key = call->key.data;
  if (key == "abort") return ISOFARM_ABORTED;
  if (key == "slow") {
    auto end = std::chrono::steady_clock::now() + 300ms;
    while (std::chrono::steady_clock::now() < end) continue;
    for (int event = ++event_count; event_count == event;) std::this_thread::sleep_for(20ms);
    std::this_thread::sleep_for(300ms);
  }
  std::string value = std::to_string(++event_count);
  isofarm_return_value(call, value.data(), value.size());
  return ISOFARM_OK;
}

static isofarm_status put_value(isofarm_call* call) {
  for (; open_count > 1; std::this_thread::sleep_for(1ms)) {
    if (isofarm_is_cancelled(call)) return isofarm_fail(call, "cancelled");
  }
  return ISOFARM_OK;
}

int main(int, char** arguments) {
  isofarm_store store = {};
  store.levels = "serializable";
  store.has_lock_waits = true;
  store.begin = [](isofarm_call*) { return open_count++, ISOFARM_OK; };
  store.get = get_value;
  store.put = put_value;
  store.commit = store.rollback = [](isofarm_call*) { return open_count--, ISOFARM_OK; };
  return isofarm_run_case(store, false, atol(arguments[1]), arguments[2]);
}
