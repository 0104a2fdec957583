#pragma once

#include "base/json.h"

namespace gangway::nova {

// The result is_discarded() if the text is no JSON, or nests so deeply that a copy could overflow
// the stack.
inline Json parse_shallow(const std::string& text) {
  constexpr int kMaxDepth = 32;
  bool is_shallow = true;
  Json json = Json::parse(
      text, [&](int depth, auto, auto&) { return is_shallow &= depth < kMaxDepth; }, false);
  return is_shallow ? std::move(json) : Json(Json::value_t::discarded);
}

}  // namespace gangway::nova
