#pragma once

#include "base/file.h"

namespace gangway::etcd {

constexpr int kMergedListDescriptor = 5;  // in etcd

// Fills `memory` with one revocation list that has the serial numbers of all lists in `lists`. etcd
// reads only a file's first list, at each connection, and does not check its signature.
//
// etcd has `memory` open as kMergedListDescriptor. So a revocation never needs room on a disk, and
// lists that cannot be read leave the last ones in force. It writes only if something has changed.
// Blocks, briefly, and throws Error.
void show_as_one_list(const Path& lists, const File& memory);

}  // namespace gangway::etcd
