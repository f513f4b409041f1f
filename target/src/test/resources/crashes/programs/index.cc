// Usage: index DEFECT NUMBER
#include <execinfo.h>
#include <array>
#include <cassert>
#include <csignal>
#include <string>
#include <vector>

namespace storage {
template <typename Key>
struct Index {
  std::vector<Key> keys{1};
  Key FindKey(size_t position) const { return keys.at(position); }
  void SplitNode(size_t size, const std::string &) { assert(size <= 1 && "node is full"); }
  void AppendKey(Key key) {
    Key &first = keys[0];
    keys.resize(key);
    keys.push_back(first);
  }
  std::array<Key, 4> separators{};
  Key next_page = 0;
  Key GetSeparator(size_t index) { return separators[index]; }
};
}  // namespace storage

void PrintStack(int) {
  void *frames[32];
  backtrace_symbols_fd(frames, backtrace(frames, 32), 2);
}

int main(int, char **arguments) {
  storage::Index<long> index;
  std::string defect = arguments[1];
  if (defect == "handled-exception") signal(SIGABRT, PrintStack);
  if (defect == "assertion") index.SplitNode(std::stol(arguments[2]), defect);
  if (defect == "freed") index.AppendKey(std::stol(arguments[2]));
  if (defect == "array") return index.GetSeparator(std::stol(arguments[2]));
  return index.FindKey(std::stol(arguments[2]));
}
