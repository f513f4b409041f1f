// The case "mutex" of races.c, with the names and the inlining of C++.
#include <chrono>
#include <cstdio>
#include <mutex>
#include <thread>

namespace storage {
template <typename Value> class Counter {
 public:
  Value load() const {
    std::lock_guard<std::mutex> guard(mutex);
    return value;
  }

  [[gnu::noinline]] void store(Value next) {
    std::lock_guard<std::mutex> guard(mutex);
    value = next;
  }

 private:
  mutable std::mutex mutex;
  Value value = 0;
};
}  // namespace storage

int main() {
  storage::Counter<long> counter;
  auto increment = [&](int delay) {
    std::this_thread::sleep_for(std::chrono::milliseconds(delay));
    counter.store(counter.load() + 1);
  };
  std::thread first(increment, 10), second(increment, 20);
  first.join();
  second.join();
  std::printf("%ld\n", counter.load());
}
