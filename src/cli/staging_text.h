// What differs in the description of a staging. drain_text.h has the rest.
#pragma once

#include <string>

#include "proto/api.pb.h"

namespace gangway::cli {

inline bool is_staging(const api::Drain& drain) {
  return drain.kind() == proto::DrainRecord::STAGE_PAGES;
}

// Whether it is a staging that only waits for its drain.
inline bool is_staged(const api::Drain& drain) {
  return is_staging(drain) && drain.staged().ready() && drain.state() <= proto::DrainRecord::PAUSED;
}

std::string describe_staging(const api::Drain& staging);
std::string describe_adopted(const api::Staged& staged);  // for the outcome of its drain

}  // namespace gangway::cli
