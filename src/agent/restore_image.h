#pragma once

#include "guest/local_guest.h"
#include "vault/mender.h"

namespace gangway::agent {

// Fills an empty copy of a guest from its image, and proves that the result has the committed
// `root`. Throws Error::kCorrupt if it has not, and whatever the mender throws. Loop only.
Task<> restore_image(vault::Mender& mender, std::string root, guest::LocalGuest& copy);

}  // namespace gangway::agent
