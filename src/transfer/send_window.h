#pragma once

#include "base/units.h"

namespace gangway::transfer {

// Decides how many pages a transfer's offers have, and how many offers may be open. A state machine
// without I/O.
//
// The window is as wide as it takes to keep a short queue of bytes waiting at the source, for a
// grant or for the network. So it covers whatever delay the path has, at the destination, at its
// neighbours or at the leaders, without measuring any of them. A wider window would gain nothing:
// each open offer holds claims that others may wait for, and its pages grow stale. It also
// narrows while the destination's vault is behind, so that a paused guest's pages find room there.
//
// While pulls take long, because either end is slow, it narrows further and makes its offers
// smaller. So a slow host keeps few pages from the other moves that need them.
//
// It counts in offers of pages_in_offer(). A wide window under a high cap *joins* several of those
// into one, since the calls for an offer cost more than its bytes do.
class SendWindow {
 public:
  // The bound on what one transfer holds in memory at either end: 256 MiB of pages, compressed.
  static constexpr size_t kMaxOffers = 64;

  void set_cap(uint64_t bits_per_second) { cap_bytes_per_second_ = bits_per_second / 8.0; }
  void set_memory(uint64_t bytes) { most_pages_ = bytes / kPageSize; }  // for all open offers

  size_t pages_in_offer() const;
  size_t joined() const;  // how many offers the next should stand for
  bool has_room(size_t open_offers, bool urgent) const;  // for one more

  struct Accepted {
    size_t pages;
    size_t wire_bytes;       // of the offer and its pulls
    size_t open_offers;      // this one included
    Duration queue_delay;    // at the source, just now
    Duration pull_time{};    // from its first pull until the last of those pages had arrived
    bool congested = false;  // it waited for the destination's vault
    size_t joined = 1;
  };
  void on_accepted(const Accepted& offer);

 private:
  static constexpr size_t kMinOffers = 2;

  double pages_by_cap() const;
  void adjust(const Accepted& offer);

  double cap_bytes_per_second_ = 0;
  size_t most_pages_ = SIZE_MAX;
  size_t excused_ = 0;                       // slow offers that may yet be put down to one stall
  double offers_ = kMinOffers;               // below the minimum, the offers are smaller instead
  double bytes_per_page_ = kPageSize / 2.0;  // on the wire, of recent offers
};

}  // namespace gangway::transfer
