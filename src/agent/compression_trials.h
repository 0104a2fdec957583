// Finds out how well guests' memory compresses, for the plans of drains (journal/forecasts.md).
// None of it needs a guest's lock, or costs the guest anything.
#pragma once

#include "agent/local_guests.h"

namespace gangway::agent {

// What a few scattered pages say of a guest's memory as it is now.
struct QuickSample {
  double nonzero_share = 0;
  double compressed_share = 1;  // that plain compression leaves of those; too high for real memory

  static QuickSample of(const guest::Memory& memory);  // any thread
  double size() const { return nonzero_share * compressed_share; }
  // Whether the memory is still like that on which this trial was made.
  bool confirms(const guest::LocalGuest::Compression& trial) const;
};

// Compresses up to 1 GiB of the memory as a move would, in the background. No sample would do: a
// page's near twins are too few to be in one. Once `should_stop`, it soon returns something
// useless.
Task<guest::LocalGuest::Compression> try_compression(const guest::Memory& memory,
                                                     std::function<bool()> should_stop);

// Does that for each running guest now and then, one at a time, and never while `is_draining`.
Task<> keep_trying_compression(const LocalGuests& guests, std::function<bool()> is_draining);

}  // namespace gangway::agent
