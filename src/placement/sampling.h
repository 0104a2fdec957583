#pragma once

#include "placement/placement.h"
#include "proto/rack.pb.h"

namespace gangway::placement {

// A couple of hundred samples tell which guests are alike, but misjudge a guest's size by a tenth,
// which unbalances a small drain. So hosts are asked for more, and the search gets only some.
struct Sampling {
  uint32_t one_in = 0;    // of the pages: what hosts are asked for
  uint32_t thinning = 1;  // of those samples: what is kept in a Content
};

// For guests with this many pages in all, whose racks have this much cap between them.
Sampling choose_sampling(size_t guests, uint64_t pages, uint64_t bits_per_second);

// One for each guest. What hosts say is not trusted to be sane.
std::vector<Content> contents_of(const std::vector<proto::GuestSurvey>& guests, Sampling sampling);

}  // namespace gangway::placement
