#pragma once

#include <cmath>

#include "guest/tracking/memory_verifier.h"
#include "move/full_reads.h"

namespace gangway::move {

// Predicts the shortest pause that a guest can have on this host, with no pages left to send.
struct PauseForecast {
  // The caller holds the guest's lock. It times a read of some of the guest's memory. For a pause
  // that will read all of it, it takes the median of a few, unless `hurry_from` has passed.
  static Task<PauseForecast> make(guest::LocalGuest& guest, guest::MemoryVerifier& verifier,
                                  FullReads& full_reads, Time hurry_from = Time::max());
  // Adds the time for a device state that is unusually large. A cap of 0 is unknown.
  Task<> add_devices(guest::LocalGuest& guest, double cap_bytes_per_second);
  Task<> add_disks(guest::LocalGuest& guest);  // for large tables in its local qcow2 images
  Error refusal(Duration limit, const guest::Doubt& doubt) const;  // for one below `min_limit`

  Duration time_to_read(size_t pages) const {
    return from_seconds(pages * kPageSize / read_bytes_per_second);
  }

  static constexpr Duration kFastestHandover = 2ms;  // three round trips and a transaction

  double read_bytes_per_second = INFINITY;
  uint64_t device_bytes = 0;  // of such a state
  Duration devices{};
  Duration tables{};  // in one round of its disks
  Duration shortest = kFastestHandover;
  Duration min_limit = kFastestHandover;  // under a lower limit, no move is worth beginning
};

}  // namespace gangway::move
