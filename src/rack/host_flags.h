#pragma once

#include "proto/rack.pb.h"

namespace gangway::rack {

// Sets the flags of the hosts in the view that will replace `before`. No I/O.
//
// `slow` comes in as each host says of itself. At most half of the hosts keep it, since the others
// must do their work.
//
// `without_shards` is set for a slow host, and for a daemon that has joined while the rack may be
// in a drain. It stays until the drain is over, because all claims would wait while that one host
// rebuilt its shards of the index (journal/vault-care.md).
void flag_hosts(const proto::RackView& before, proto::RackView& next);

proto::Slowness slowness_in(const proto::RackView& view, std::string_view host);
// Whether that host is too slow to lead. A leader needs its cores and its link, but no disk.
bool must_resign(const proto::RackView& view, std::string_view host);

}  // namespace gangway::rack
