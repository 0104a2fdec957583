#pragma once

#include "guest/memory_verifier.h"

namespace gangway::move {

// Predicts the shortest pause that a guest can have on this host, with no pages left to send. A
// guest whose limit is shorter cannot be moved.
struct PauseForecast {
  // The caller holds the guest's lock.
  static Task<PauseForecast> make(guest::LocalGuest& guest, guest::MemoryVerifier& verifier);
  // Returns only `shortest`. It reads none of the guest's memory unless the pause would have to.
  static Task<Duration> find_shortest(guest::LocalGuest& guest, guest::MemoryVerifier& verifier);

  Duration time_to_read(size_t pages) const {
    return from_seconds(pages * kPageSize / read_bytes_per_second);
  }

  double read_bytes_per_second = 1;
  Duration shortest{};
};

}  // namespace gangway::move
