#pragma once

#include <string>
#include <string_view>

#include "base/json.h"

namespace gangway::daemon {

struct LogSettings {
  std::string level = "info";
  bool json = false;
};

// Sends the log to standard error, one line for each entry whatever a peer has put in its text.
void start_logging(const LogSettings& settings, const std::string& host);

// The drain=ID, move=ID and guest=NAME pairs in a message, which become fields of a JSON entry.
Json ids_in(std::string_view message);

}  // namespace gangway::daemon
