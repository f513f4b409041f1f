// A server of the target protocol with two-phase locking, updates in place and a write-back cache.
// Usage: locking_server PORT RACE, where RACE is "none" or one of these:
//   early-unlock    a rollback releases its locks before it restores the rows
//   late-owner      a woken waiter becomes the owner only after it has released the lock table
//   late-clean      the write-back clears the dirty flag of a row that has changed since its copy
#include <arpa/inet.h>
#include <signal.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cassert>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

using std::string;
using Guard = std::unique_lock<std::mutex>;
using Value = std::optional<string>;

struct Lock {
  std::set<long> readers;
  long writer = 0;
};

struct Row {
  string key;
  Value value;
  bool is_dirty;
};

struct Transaction {
  long id = 0;
  std::set<string> locked_keys;
  std::map<string, Value> undo_log;
};

string race;
std::atomic<long> last_id;
std::mutex lock_mutex, cache_mutex;
std::condition_variable lock_released;
std::map<string, Lock> locks;
std::vector<Row> cache;  // Sorted by key.
std::map<string, Value> disk;

// Returns the oldest holder that conflicts with `id`, or 0. Wait-die prevents deadlocks.
long find_blocker(const Lock& lock, long id, bool is_exclusive) {
  if (lock.writer != 0 && lock.writer != id) return lock.writer;
  for (long reader : lock.readers) {
    if (is_exclusive && reader != id) return reader;
  }
  return 0;
}

[[gnu::noinline]] bool acquire_lock(Transaction& transaction, const string& key, bool is_exclusive) {
  Guard guard(lock_mutex);
  bool has_waited = false;
  while (long blocker = find_blocker(locks[key], transaction.id, is_exclusive)) {
    if (blocker < transaction.id && !transaction.locked_keys.empty()) return false;
    lock_released.wait(guard);
    has_waited = true;
  }
  if (race == "late-owner" && has_waited) guard.unlock(), guard.lock();
  assert(find_blocker(locks[key], transaction.id, is_exclusive) == 0);
  // A transaction that has waited without a lock is the youngest.
  if (transaction.locked_keys.empty()) transaction.id = ++last_id;
  if (is_exclusive) locks[key].writer = transaction.id;
  else locks[key].readers.insert(transaction.id);
  transaction.locked_keys.insert(key);
  lock_released.notify_all();
  return true;
}

[[gnu::noinline]] void release_locks(Transaction& transaction) {
  Guard guard(lock_mutex);
  for (auto& key : transaction.locked_keys) {
    Lock& lock = locks[key];
    lock.readers.erase(transaction.id);
    if (lock.writer == transaction.id) lock.writer = 0;
    if (lock.writer == 0 && lock.readers.empty()) locks.erase(key);
  }
  transaction.locked_keys.clear();
  lock_released.notify_all();
}

// Requires cache_mutex.
size_t load_row(const string& key) {
  auto row = std::partition_point(cache.begin(), cache.end(), [&](auto& each) { return each.key < key; });
  if (row == cache.end() || row->key != key) row = cache.insert(row, {key, disk[key], false});
  return row - cache.begin();
}

[[gnu::noinline]] Value read_row(const string& key) {
  Guard guard(cache_mutex);
  return cache[load_row(key)].value;
}

[[gnu::noinline]] Value write_row(const string& key, Value value) {
  Guard guard(cache_mutex);
  Row& row = cache[load_row(key)];
  row.is_dirty = true;
  std::swap(row.value, value);
  return value;
}

[[gnu::noinline]] void roll_back(Transaction& transaction) {
  if (race == "early-unlock") release_locks(transaction);
  for (auto& [key, value] : transaction.undo_log) write_row(key, value);
  release_locks(transaction);
  transaction = {};
}

// Evicts the clean rows, and writes the others.
[[gnu::noinline]] void write_back() {
  Guard guard(cache_mutex);
  cache.erase(std::remove_if(cache.begin(), cache.end(), [](auto& row) { return !row.is_dirty; }), cache.end());
  for (Row& row : cache) disk[row.key] = row.value;
  if (race == "late-clean") guard.unlock(), guard.lock();
  for (Row& row : cache) row.is_dirty = false;
}

string encode_value(const Value& value) {
  return value ? "$" + std::to_string(value->size()) + "\r\n" + *value + "\r\n" : "$-1\r\n";
}

string execute_request(Transaction& transaction, const std::vector<string>& words) {
  if (words[0] == "PING") return "+PONG\r\n";
  if (words[0] == "BUILD") return encode_value("locking-server");
  if (words[0] == "FEATURES") return "*0\r\n";
  if (words[0] == "BEGIN") {
    transaction.id = ++last_id;
  } else if (words[0] == "GET" || words[0] == "PUT") {
    if (!acquire_lock(transaction, words[1], words[0] == "PUT")) {
      // An abort holds its locks to the end, whatever the race.
      for (auto& [key, value] : transaction.undo_log) write_row(key, value);
      transaction.undo_log.clear();
      roll_back(transaction);
      return "-ABORTED deadlock\r\n";
    }
    if (words[0] == "GET") return encode_value(read_row(words[1]));
    transaction.undo_log.emplace(words[1], write_row(words[1], words[2]));
  } else if (words[0] == "COMMIT") {
    release_locks(transaction);
    transaction = {};
  } else if (words[0] == "ROLLBACK") {
    roll_back(transaction);
  } else {
    return "-ERR unknown command\r\n";
  }
  return "+OK\r\n";
}

// Returns the number on the next line, after its type character, or -1 at the end of input.
long read_count(FILE* input) {
  char line[32];
  return fgets(line, sizeof line, input) ? atol(line + 1) : -1;
}

void serve_connection(int descriptor) {
  FILE* input = fdopen(descriptor, "r");
  Transaction transaction;
  for (long word_count; (word_count = read_count(input)) > 0;) {
    std::vector<string> words;
    for (long length; (long)words.size() < word_count && (length = read_count(input)) >= 0;) {
      string word(length + 2, 0);
      if (fread(word.data(), word.size(), 1, input) != 1) break;
      words.push_back(word.substr(0, length));
    }
    if ((long)words.size() < word_count) break;
    string reply = execute_request(transaction, words);
    if (write(descriptor, reply.data(), reply.size()) < 0) break;
  }
  roll_back(transaction);
  fclose(input);
}

int main(int, char** arguments) {
  race = arguments[2];
  signal(SIGPIPE, SIG_IGN);
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}, {}};
  if (bind(listener, (sockaddr*)&address, sizeof address) < 0 || listen(listener, 512) < 0) {
    return 1;
  }
  std::thread([] {
    while (true) {
      sleep(2);
      write_back();
    }
  }).detach();
  while (true) {
    int descriptor = accept(listener, nullptr, nullptr);
    if (descriptor >= 0) std::thread(serve_connection, descriptor).detach();
  }
}
