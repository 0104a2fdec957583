#pragma once

#include "dedup/neighbours.h"

namespace gangway::dedup {

struct Answer {
  std::string_view holder;  // empty: the page is this host's to bring
  uint16_t generation = 0;
};

// What a holder that was named turned out not to have.
struct Disappointment {
  std::string holder;
  uint64_t view = 0;  // in which it was named
  std::vector<uint16_t> generations;
};

struct Claimed {
  std::vector<Answer> answers;  // one for each name
  uint64_t view = 0;            // the current one, until the caller next waits
  std::deque<std::string> holders;  // what the answers refer to
};

// Claims pages at the servers of their shares, and rides out the loss of a server. Every answer is
// from the present view: the caller must note what is its to bring before it next waits, so that
// a new server that collects from this host hears of it. Throws once `abandoned` says so.
Task<std::unique_ptr<Claimed>> claim(Neighbours& neighbours, const std::string& gang,
                                     std::span<const page::Name> names,
                                     const Disappointment* disappointment,
                                     const std::function<bool()>& abandoned);

}  // namespace gangway::dedup
