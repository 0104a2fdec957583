// Foresees which guests cannot move within their limit on slowdown. It does no I/O.
#pragma once

#include "base/units.h"
#include "proto/rack.pb.h"

namespace gangway::control {

struct WriterLimits {
  double max_slowdown = 1;
  Duration max_pause{};
  uint64_t cap = 0;  // bits a second
  bool compress = true;
};

// Empty unless the guest would fail even with the whole cap to itself. One that is in doubt gets an
// attempt, and its source keeps the limit. See journal/max-slowdown.md.
std::string why_too_fast(const proto::GuestSurvey& guest, const WriterLimits& limits);

}  // namespace gangway::control
