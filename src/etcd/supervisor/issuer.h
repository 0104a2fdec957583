#pragma once

#include "base/file.h"

namespace gangway::etcd {

// Returns, as PEM, the certificate in that file which has signed the file's first. Blocks. Throws
// Error::kInvalid if there is none.
std::string issuer_in(const Path& chain);

}  // namespace gangway::etcd
