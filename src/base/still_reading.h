#pragma once

#include <string_view>

#include "base/error.h"

namespace gangway {

// A host has yet to read all of a file, to compare it with another host's. The error reaches the
// coordinator as the reason in a move's record, which has no kind. So only this file knows its
// words.
inline constexpr std::string_view kStillBeingRead =
    " is still being read, to compare it with the other host's";

inline bool is_still_reading(const Error& error) {
  return std::string_view(error.what()).find(kStillBeingRead) != std::string_view::npos;
}

}  // namespace gangway
