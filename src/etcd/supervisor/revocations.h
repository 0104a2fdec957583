#pragma once

#include "base/file.h"

namespace gangway::etcd {

constexpr int kMergedListDescriptor = 5;  // in etcd

// Makes `shown` a link to a file whose first revocation list has the serial numbers of all lists in
// `lists`. etcd reads only the first, at each connection, and does not check its signature.
//
// That file is `lists` itself if it has one list and nothing else, since etcd fails even on a
// comment. Otherwise it is `memory`, which etcd must have open as kMergedListDescriptor. So a
// revocation never needs room on a disk. If `lists` cannot be read, `memory` keeps the last ones in
// force. It writes only if something has changed. Blocks, briefly, and throws Error.
void show_as_one_list(const Path& lists, const File& memory, const Path& shown);

}  // namespace gangway::etcd
