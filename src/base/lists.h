#pragma once

#include <algorithm>

namespace gangway {

// Returns whether a list contains a value. It is for short lists, such as a record's hosts.
bool has(const auto& list, const auto& value) {
  return std::find(list.begin(), list.end(), value) != list.end();
}

}  // namespace gangway
