#pragma once

#include <algorithm>

#include "base/json.h"

namespace gangway::nova {

inline bool nests_deeper_than(const nlohmann::json& json, int depth) {
  const auto is_deep = [&](const auto& each) { return nests_deeper_than(each, depth - 1); };
  return json.is_structured() && (depth == 0 || std::any_of(json.begin(), json.end(), is_deep));
}

// The result is_discarded() if the text is no JSON, or nests so deeply that a copy could overflow
// the stack. Its keys are sorted: parsing them in their order takes quadratic time, as does parsing
// with a callback.
inline Json parse_shallow(const std::string& text) {
  constexpr int kMaxDepth = 32;
  const auto json = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  return nests_deeper_than(json, kMaxDepth) ? Json(Json::value_t::discarded) : Json(json);
}

}  // namespace gangway::nova
