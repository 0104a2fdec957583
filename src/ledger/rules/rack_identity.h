// Says which names stand for one rack. Nothing else compares spellings.
#pragma once

#include <string>
#include <string_view>

namespace gangway::ledger {

// Returns the same text for all spellings of a rack's name. Case, punctuation, leading zeros and
// "rack" for "r" make no difference, so "Rack-01" is "r1". But "1-11" is not "11-1", and "a1" is
// not "ab1", since a site may have both.
std::string rack_identity(std::string_view name);

inline bool is_one_rack(std::string_view one, std::string_view other) {
  return rack_identity(one) == rack_identity(other);
}

}  // namespace gangway::ledger
