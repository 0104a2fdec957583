#pragma once

#include <cmath>

#include "guest/memory_verifier.h"
#include "move/read_turn.h"

namespace gangway::move {

// Predicts the shortest pause that a guest can have on this host, with no pages left to send.
struct PauseForecast {
  // The caller holds the guest's lock. It times a read of some of the guest's memory.
  static Task<PauseForecast> make(guest::LocalGuest& guest, guest::MemoryVerifier& verifier,
                                  ReadTurn& read_turn);

  Duration time_to_read(size_t pages) const {
    return from_seconds(pages * kPageSize / read_bytes_per_second);
  }

  double read_bytes_per_second = INFINITY;
  Duration shortest{};
  Duration min_limit{};  // under a lower limit, no move is worth beginning
};

// As PauseForecast::make(), but it reads none of the guest's memory unless the pause would have to.
Task<PauseForecast> forecast_pause_only(guest::LocalGuest& guest, guest::MemoryVerifier& verifier,
                                        ReadTurn& read_turn);

}  // namespace gangway::move
