#pragma once

#include "net/identity.h"

namespace gangway::ca {

// Whether the authority in that directory has revoked the holder's latest certificate, or its
// latest in that role. A name that it has never certified is not revoked. Blocks, and throws Error.
bool is_revoked(const Path& directory, const net::Identity& holder);

}  // namespace gangway::ca
