#pragma once

#include "guest/local_guest.h"

namespace gangway::guest {

// Keeps the hashes of a running guest's pages nearly up to date, at little cost to the guest, so
// that a move can offer most pages at once. It ends when the guest is retired or has died.
Task<> hash_in_background(std::shared_ptr<LocalGuest> guest);

}  // namespace gangway::guest
