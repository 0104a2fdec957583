#include "rack/late_hosts.h"

#include <algorithm>

namespace gangway::rack {

using Host = proto::RackView::Host;

void mark_late_hosts(const proto::RackView& before, proto::RackView& next) {
  const bool gangs_are_known = next.cap_bits_per_second() != 0;
  const bool may_be_in_drain = !gangs_are_known || !next.gangs().empty();
  for (Host& host : *next.mutable_hosts()) {
    host.set_late(may_be_in_drain && std::ranges::none_of(before.hosts(), [&](const Host& old) {
                    return old.name() == host.name() && old.incarnation() == host.incarnation() &&
                           !old.late();
                  }));
  }
  // A host's memory for the index may double, and no more.
  if (2 * std::ranges::count_if(next.hosts(), &Host::late) < next.hosts_size()) return;
  for (Host& host : *next.mutable_hosts()) host.set_late(false);
}

}  // namespace gangway::rack
