// Says that a move needs the second name that it has given to an image (own_images.h).
//
// Every move of a domain uses the same name. So an earlier source that tidies up late, as after its
// daemon was down, must ask before it removes the link. The calls block, and do not throw.
#pragma once

#include "base/file.h"

namespace gangway::guest::libvirt {

// The lock lasts until the file is closed. There is none if the storage has no locks.
File lock_link(const Path& link);
bool is_link_locked(const Path& link);

}  // namespace gangway::guest::libvirt
