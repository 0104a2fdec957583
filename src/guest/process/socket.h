// Local sockets to a guest's process. None blocks, and a path may be of any length. `type` is
// SOCK_STREAM or SOCK_SEQPACKET. The calls throw Error.
#pragma once

#include "base/file.h"

namespace gangway::guest {

File listen_at(const Path& path, int type);  // only our own user may connect
File connect_to(const Path& path, int type);

}  // namespace gangway::guest
