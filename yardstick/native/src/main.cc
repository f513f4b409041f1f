#include <charconv>
#include <csignal>

#include "bugs.h"
#include "errors.h"
#include "listener.h"
#include "maintenance.h"

namespace {

constexpr char kUsage[] =
    "usage: server --port=PORT --data-dir=DIRECTORY [--memtable-bytes=COUNT] [--bugs=SWITCH,...]";

struct Options {
  uint16_t port = 0;
  std::string data_directory;
  size_t memtable_bytes = 64 << 10;
  std::string switch_names;
};

template <typename Integer>
void parse_integer(const std::string& name, const std::string& text, Integer& result) {
  const char* text_end = text.data() + text.size();
  const auto [number_end, error] = std::from_chars(text.data(), text_end, result);
  if (error != std::errc() || number_end != text_end)
    throw std::invalid_argument("invalid value of " + name + ": " + text);
}

Options parse_options(const std::vector<std::string>& arguments) {
  Options options;
  for (const std::string& argument : arguments) {
    const size_t separator_index = argument.find('=');
    if (separator_index == std::string::npos) throw std::invalid_argument(kUsage);
    const std::string name = argument.substr(0, separator_index);
    const std::string value = argument.substr(separator_index + 1);
    if (name == "--port") {
      parse_integer(name, value, options.port);
    } else if (name == "--data-dir") {
      options.data_directory = value;
    } else if (name == "--memtable-bytes") {
      parse_integer(name, value, options.memtable_bytes);
    } else if (name == "--bugs") {
      options.switch_names = value;
    } else {
      throw std::invalid_argument("unknown option " + name + "; " + kUsage);
    }
  }
  if (options.port == 0 || options.data_directory.empty()) throw std::invalid_argument(kUsage);
  return options;
}

}  // namespace

int main(int argument_count, char** arguments) {
  // Every acknowledged commit is durable, so shutdown has nothing to write.
  std::signal(SIGTERM, [](int) { std::_Exit(EXIT_SUCCESS); });
  try {
    const Options options = parse_options({arguments + 1, arguments + argument_count});
    enable_bugs(options.switch_names);
    static Store store(options.data_directory, options.memtable_bytes);
    static TransactionTable transactions(store);
    start_maintenance(store, transactions);
    serve_connections(options.port, transactions);
  } catch (const std::exception& error) {
    exit_with_error(error.what());
  }
}
