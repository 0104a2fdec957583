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

}  // namespace gangway::guest
