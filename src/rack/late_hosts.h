#pragma once

#include "proto/rack.pb.h"

namespace gangway::rack {

// Sets RackView.Host.late in the view that is to replace `before`: for each daemon that has joined
// while the rack may be in a drain. The others go on serving its shares of the index, since all
// claims would wait while it filled them (journal/vault-care.md). No I/O.
void mark_late_hosts(const proto::RackView& before, proto::RackView& next);

}  // namespace gangway::rack
