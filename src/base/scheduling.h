#pragma once

#include <sched.h>

#include <cstdint>

namespace gangway {

// The kernel's sched_attr, which Debian 12's C library lacks.
struct SchedulingAttributes {
  uint32_t size = 48, policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t turn_ns = 0, deadline_ns = 0, period_ns = 0;
};

}  // namespace gangway
