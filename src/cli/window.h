#pragma once

#include <ctime>
#include <string>

#include "base/units.h"

namespace gangway::cli {

inline bool is_time_of_day(const std::string& text) { return text.find(':') != std::string::npos; }

// The time that is left of a maintenance window. That is given by its length, as in "1h30m", or by
// the next local time of day at which it ends, as in "06:00". Throws Error::kInvalid.
Duration parse_window(const std::string& text, std::time_t from = std::time(nullptr));

// The end of a window that is given as a time of day, and otherwise 0. A length would slip by as
// long as the request waits for a coordinator. Throws Error::kConflict if that time has passed in
// the last six hours: just after 06:00, "06:00" would let work go on through the working day.
int64_t end_unix_ms(const std::string& text, std::time_t from = std::time(nullptr));

}  // namespace gangway::cli
