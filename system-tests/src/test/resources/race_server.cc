// A multi-version server of the target protocol, with a thread for each connection. Usage:
// race_server PORT. Each of these macros compiles one race in; no window contains a system call.
//   EARLY_VALIDATION     a commit validates before it takes the commit lock
//   LATE_REGISTRATION    the garbage collector can miss a snapshot that is being taken
//   UNLOCKED_COMPACTION  the garbage collector replaces the table with a stale copy
//   EARLY_PUBLICATION    a commit is visible before a writer thread has installed its writes
// WATCHDOG is no bug: it aborts the server if the table stays locked for 300 ms.
// REVISION changes the addresses and the lines of the code, but not its behavior.
#include <arpa/inet.h>
#include <signal.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

using std::string;
using Guard = std::lock_guard<std::mutex>;
using Table = std::map<string, std::map<long, string>>;

std::timed_mutex commit_mutex;
std::mutex table_mutex, snapshot_mutex;
Table table;
std::multiset<long> snapshots;
std::atomic<long> visible_timestamp, request_count;

#ifdef REVISION
#line 100
#define COUNT_REQUEST() request_count++
#else
#define COUNT_REQUEST()
#endif

struct Transaction {
  long snapshot = -1;
  std::set<string> read_keys;
  std::map<string, string> writes;
};

[[gnu::noinline]] void begin_transaction(Transaction& transaction) {
#ifdef LATE_REGISTRATION
  transaction.snapshot = visible_timestamp;
  Guard guard(snapshot_mutex);
#else
  Guard guard(snapshot_mutex);
  transaction.snapshot = visible_timestamp;
#endif
  snapshots.insert(transaction.snapshot);
}

[[gnu::noinline]] void end_transaction(Transaction& transaction) {
  Guard guard(snapshot_mutex);
  if (transaction.snapshot >= 0) snapshots.erase(snapshots.find(transaction.snapshot));
  transaction = {};
}

string encode_value(const string& value) {
  return "$" + std::to_string(value.size()) + "\r\n" + value + "\r\n";
}

[[gnu::noinline]] string read_value(Transaction& transaction, const string& key) {
  if (transaction.writes.count(key)) return encode_value(transaction.writes[key]);
  transaction.read_keys.insert(key);
  Guard guard(table_mutex);
  auto versions = table.find(key);
  if (versions == table.end()) return "$-1\r\n";
  auto next = versions->second.upper_bound(transaction.snapshot);
  return next == versions->second.begin() ? "$-1\r\n" : encode_value(std::prev(next)->second);
}

[[gnu::noinline]] bool validate_reads(const Transaction& transaction) {
  Guard guard(table_mutex);
  for (auto& key : transaction.read_keys) {
    auto versions = table.find(key);
    if (versions != table.end() && versions->second.rbegin()->first > transaction.snapshot) {
      return false;
    }
  }
  return true;
}

#ifdef EARLY_PUBLICATION
void install_writes(const Transaction& transaction, long timestamp) {
  for (auto& [key, value] : transaction.writes) {
    Guard guard(table_mutex);
    table[key][timestamp] = value;
  }
}
#endif

[[gnu::noinline]] string commit_transaction(const Transaction& transaction) {
  COUNT_REQUEST();
  if (transaction.writes.empty()) return "+OK\r\n";
#ifdef EARLY_VALIDATION
  if (!validate_reads(transaction)) return "-ABORTED conflict\r\n";
#endif
  // Only a suspended thread holds the lock this long.
  std::unique_lock lock(commit_mutex, std::chrono::milliseconds(500));
  if (!lock) return "-ERR the commit queue does not advance\r\n";
#ifndef EARLY_VALIDATION
  if (!validate_reads(transaction)) return "-ABORTED conflict\r\n";
#endif
  long timestamp = visible_timestamp + 1;
#ifdef EARLY_PUBLICATION
  visible_timestamp = timestamp;
  std::thread(install_writes, std::cref(transaction), timestamp).join();
#else
  for (auto& [key, value] : transaction.writes) {
    Guard guard(table_mutex);
    table[key][timestamp] = value;
  }
  visible_timestamp = timestamp;
#endif
  return "+OK\r\n";
}

[[gnu::noinline]] void collect_garbage() {
  long horizon;
  {
    Guard guard(snapshot_mutex);
    horizon = snapshots.empty() ? visible_timestamp.load() : *snapshots.begin();
  }
  std::unique_lock lock(table_mutex);
#ifdef UNLOCKED_COMPACTION
  Table copy = table;
  lock.unlock();
  lock.lock();
  table.swap(copy);
#endif
  for (auto& [key, versions] : table) {
    while (versions.size() > 1 && std::next(versions.begin())->first <= horizon) {
      versions.erase(versions.begin());
    }
  }
}

string execute_request(Transaction& transaction, const std::vector<string>& words) {
  string reply = "+OK\r\n";
  if (words[0] == "PING") return "+PONG\r\n";
  if (words[0] == "BUILD") return encode_value("race-server");
  if (words[0] == "FEATURES") return "*0\r\n";
  if (words[0] == "GET") return read_value(transaction, words[1]);
  if (words[0] == "BEGIN") {
    begin_transaction(transaction);
  } else if (words[0] == "PUT") {
    transaction.writes[words[1]] = words[2];
  } else if (words[0] == "COMMIT" || words[0] == "ROLLBACK") {
    if (words[0] == "COMMIT") reply = commit_transaction(transaction);
    end_transaction(transaction);
  } else {
    reply = "-ERR unknown command\r\n";
  }
  return reply;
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
  end_transaction(transaction);
  fclose(input);
}

int main(int, char** arguments) {
  signal(SIGPIPE, SIG_IGN);
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}, {}};
  if (bind(listener, (sockaddr*)&address, sizeof address) < 0 || listen(listener, 512) < 0) {
    return 1;
  }
  std::thread([] {
    while (true) {
      usleep(400000);
      collect_garbage();
    }
  }).detach();
#ifdef WATCHDOG
  std::thread([] {
    for (int failure_count = 0; failure_count < 6; usleep(50000)) {
      failure_count = std::unique_lock(table_mutex, std::try_to_lock) ? 0 : failure_count + 1;
    }
    abort();
  }).detach();
#endif
  while (true) {
    int descriptor = accept(listener, nullptr, nullptr);
    if (descriptor >= 0) std::thread(serve_connection, descriptor).detach();
  }
}
