#include "bugs.h"

#include <array>
#include <sstream>
#include <stdexcept>
#include <utility>

namespace {

constexpr std::array<std::pair<const char*, int>, 3> kBugCountByKind{
    {{"race", 9}, {"background", 7}, {"disk", 6}}};

std::array<bool, static_cast<size_t>(Bug::kCount)> enabled_bugs;

size_t find_bug_index(const std::string& switch_name) {
  size_t index = 0;
  for (const auto& [kind, bug_count] : kBugCountByKind) {
    for (int number = 1; number <= bug_count; ++number, ++index) {
      if (switch_name == kind + ("-" + std::to_string(number))) return index;
    }
  }
  throw std::invalid_argument("unknown switch in --bugs: " + switch_name);
}

}  // namespace

void enable_bugs(const std::string& switch_names) {
  std::istringstream input(switch_names);
  for (std::string name; std::getline(input, name, ',');) {
    enabled_bugs.at(find_bug_index(name)) = true;
  }
}

bool is_enabled(Bug bug) { return enabled_bugs[static_cast<size_t>(bug)]; }
