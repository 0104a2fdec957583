#include "rack/host_flags.h"

#include <algorithm>

namespace gangway::rack {
namespace {

using Host = proto::RackView::Host;

bool is_slow(const Host& host) { return host.slow() != proto::NOT_SLOW; }

// Null if the daemon is new.
const Host* same_daemon(const proto::RackView& view, const Host& host) {
  const auto found = std::ranges::find(view.hosts(), host.name(), &Host::name);
  return found != view.hosts().end() && found->incarnation() == host.incarnation() ? &*found
                                                                                   : nullptr;
}

// The hosts that were slow first keep the mark, so that work does not go back and forth.
void limit_slow_hosts(const proto::RackView& before, proto::RackView& next) {
  int room = next.hosts_size() / 2;
  for (const bool earlier : {true, false}) {
    for (Host& host : *next.mutable_hosts()) {
      const Host* old = same_daemon(before, host);
      if (is_slow(host) && (old != nullptr && is_slow(*old)) == earlier && --room < 0) {
        host.clear_slow();
      }
    }
  }
}

}  // namespace

void flag_hosts(const proto::RackView& before, proto::RackView& next) {
  limit_slow_hosts(before, next);
  const bool gangs_are_known = next.cap_bits_per_second() != 0;
  const bool may_be_in_drain = !gangs_are_known || !next.gangs().empty();
  for (Host& host : *next.mutable_hosts()) {
    const Host* old = same_daemon(before, host);
    host.set_without_shards(may_be_in_drain &&
                            (old == nullptr || old->without_shards() || is_slow(host)));
  }
  // A host's memory for the index may double, and no more.
  if (2 * std::ranges::count_if(next.hosts(), &Host::without_shards) < next.hosts_size()) return;
  for (Host& host : *next.mutable_hosts()) host.set_without_shards(is_slow(host));
}

proto::Slowness slowness_in(const proto::RackView& view, std::string_view host) {
  const auto found = std::ranges::find(view.hosts(), host, &Host::name);
  return found == view.hosts().end() ? proto::NOT_SLOW : found->slow();
}

bool must_resign(const proto::RackView& view, std::string_view host) {
  const proto::Slowness slowness = slowness_in(view, host);
  return slowness == proto::SLOW_LINK || slowness == proto::SLOW_CORES;
}

}  // namespace gangway::rack
