#pragma once

#include "base/file.h"

namespace gangway::etcd {

// Makes `shown` a file whose first revocation list has the serial numbers of all lists in `lists`.
// etcd reads only the first, at each connection, and does not check its signature.
//
// With one list, `shown` is a link, so that a revocation needs neither this call nor room on the
// disk. It writes only if something has changed. Blocks, briefly, and throws Error.
void show_as_one_list(const Path& lists, const Path& shown);

}  // namespace gangway::etcd
