#pragma once

#include "guest/local_guest.h"

namespace gangway::guest {

// Keeps the hashes of a running guest's pages nearly up to date, so that a move can offer most
// pages at once, and other moves can borrow them. It only reads, and only the pages that are
// resident, so the guest pays nothing. It ends when the guest is retired or has died.
Task<> hash_in_background(std::shared_ptr<LocalGuest> guest);

// Hashes the stale pages that are cold and resident, for a caller that waits and holds the guest's
// lock. Returns false if the deadline came first; the next call then goes on from there.
Task<bool> hash_stale_pages(LocalGuest& guest, Time deadline);

// How a guest writes just now, by a sample of its pages. It errs on the low side.
struct Writes {
  double bytes_per_second = 0;  // these two as in PageTracker
  double hot_pages = 0;
  double changed_share = 0;  // of a page that it writes, on average; 0 if it hardly writes
};
Task<Writes> measure_writes(LocalGuest& guest);  // it takes half a second

}  // namespace gangway::guest
