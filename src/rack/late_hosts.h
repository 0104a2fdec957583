#pragma once

#include "proto/rack.pb.h"

namespace gangway::rack {

// Sets RackView.Host.late in the view that will replace `before`, for each daemon that has joined
// while the rack may be in a drain. The other hosts keep serving that daemon's shards of the index,
// because all claims would wait while it rebuilt them (journal/vault-care.md). No I/O.
void mark_late_hosts(const proto::RackView& before, proto::RackView& next);

}  // namespace gangway::rack
