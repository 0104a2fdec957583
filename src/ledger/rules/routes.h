#pragma once

#include <algorithm>

#include "proto/ledger.pb.h"

namespace gangway::ledger {

using Route = proto::DrainRecord::Route;

// The route that a drain of chosen guests has for this one. It is empty if there is none.
inline const Route& route_of(const proto::DrainRecord& drain, std::string_view guest) {
  const auto found = std::partition_point(drain.routes().begin(), drain.routes().end(),
                                          [&](const Route& each) { return each.guest() < guest; });
  const bool has_one = found != drain.routes().end() && found->guest() == guest;
  return has_one ? *found : Route::default_instance();
}

inline bool is_routed_from(const proto::DrainRecord& drain, std::string_view guest,
                           std::string_view host) {
  return !host.empty() && route_of(drain, guest).source() == host;
}

}  // namespace gangway::ledger
