#pragma once

#include <algorithm>

#include "proto/ledger.pb.h"

namespace gangway::ledger {

// Whether it only sends pages ahead. That ends when a drain adopts it.
inline bool is_staging(const proto::DrainRecord& drain) {
  return drain.kind() == proto::DrainRecord::STAGE_PAGES;
}

// The staging's entry for a guest. It is empty if there is none.
inline const proto::StagedGuest& staged_guest(const proto::Staging& staging,
                                              std::string_view guest) {
  const auto& guests = staging.guests();
  const auto found = std::partition_point(guests.begin(), guests.end(),
                                          [&](const auto& each) { return each.guest() < guest; });
  const bool has_one = found != guests.end() && found->guest() == guest;
  return has_one ? *found : proto::StagedGuest::default_instance();
}

}  // namespace gangway::ledger
