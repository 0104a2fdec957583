#pragma once

#include "guest/local_guest.h"
#include "replication/repairing_reader.h"

namespace gangway::agent {

// Fills an empty instance of a guest from its image, and proves that the result has the committed
// `root`. Throws Error::kCorrupt if it has not, and whatever the reader throws. Loop only.
Task<> restore_image(replication::RepairingReader& repairing_reader, std::string root,
                     guest::LocalGuest& local_guest);

}  // namespace gangway::agent
