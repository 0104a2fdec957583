#pragma once

#include "guest/local_guest.h"

namespace gangway::guest {

// Compares a random sample of a guest's pages with their hashes, and marks the parts of its memory
// in which they differ as stale. Nothing tracks writes outside a move, so whoever relies on the
// hashes calls this first, with the guest's lock.
//
// About `tolerance` of the pages that are not zero may stay outdated without being marked. The
// result is a hint: a move's proof never rests on it. See journal/stale-hashes.md.
Task<> spot_check(LocalGuest& guest, double tolerance);

}  // namespace gangway::guest
