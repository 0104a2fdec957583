#pragma once

#include "base/units.h"
#include "page/compression.h"

namespace gangway::transfer {

// Chooses the codec for the pages that one host sends without bases. A state
// machine without I/O.
//
// Compression trades cores for room on the uplink. So it goes to a cheaper codec while the cap is
// partly idle, its bytes do not wait, and the cores matter: its jobs wait for them, or zstd would
// take several. It goes back as soon as one of those ends. No sign is enough alone: the cap is also
// idle while moves wait for libvirt or for a thin link, and a busy host may still fill it. Between
// two codecs it alternates, which keeps the uplink just full. A destination keeps pages as they
// came, so a slow disk there counts as a full cap, for a host that has the cores.
class CodecPolicy {
 public:
  page::Effort choose() const;
  // A large guest begins to move. A host that was idle then starts with the cheapest codec, if the
  // cap would let it be fast. It would take a second to get there by itself.
  void expect_bulk(double cap_bytes_per_second, Time now);

  struct Reply {
    size_t pages;
    double idle_share;     // of the cap, lately
    double cap_per_core;   // in bytes a second, for each core of this host
    Duration worked;       // the CPU time of the job that made it
    Duration took;         // from when that job was queued until it was done
    Duration queue_delay;  // of earlier replies, for a grant or for the network
    bool lacks_cores;      // the host has few to spare, or the drain may use only a few
    Time now;
    bool is_congested = false;  // its destination has no room to keep pages as fast as they come
  };
  void on_reply(const Reply& reply);

 private:
  void measure_speed(const Reply& reply);

  double shortage_ = 0;  // in pages
  Time period_began_{};
  Time presumed_fast_until_{};
  size_t pages_in_period_ = 0;
  double bytes_per_second_ = 0;  // of pages, in the last period
};

}  // namespace gangway::transfer
