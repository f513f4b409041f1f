#pragma once

#include <cstdio>
#include <cstdlib>
#include <stdexcept>
#include <string>

// The transaction must roll back, and none of its writes can take effect.
struct AbortError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A file operation failed, or a file's content is invalid.
struct StorageError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

inline void log_error(const std::string& message) { std::fprintf(stderr, "%s\n", message.c_str()); }

// Ends the process when the state of the disk is unknown. Recovery then reads what is there.
[[noreturn]] inline void exit_with_error(const std::string& message) {
  log_error("fatal: " + message);
  std::_Exit(EXIT_FAILURE);
}
