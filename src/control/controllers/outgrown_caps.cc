#include "control/controllers/outgrown_caps.h"

#include "control/drain/routes.h"
#include "control/reserves.h"

namespace gangway::control {

Task<> pause_outgrown(ClusterView& cluster, std::string rack, std::vector<proto::Gang> gangs) {
  for (const proto::Gang& gang : gangs) {
    co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      auto [drain, revision] = value_at(cluster.ledger.drains.all(), gang.id());
      const uint64_t cap = cluster.records.cap_within(rack, drain.cap_bits_per_second());
      const Reserves reserves(cluster.records);
      if (revision == 0 || drain.state() != proto::DrainRecord::RUNNING ||
          !reserves.is_outgrown(rack, cap))
        return {};
      drain.set_state(proto::DrainRecord::PAUSED);
      drain.set_paused_unix_ms(unix_ms());
      cluster.ledger.drains.put(transaction, gang.id(), revision, drain);
      return Event{.kind = gang.is_staging() ? "staging" : "drain",
                   .subject = listed(subjects_of(drain)),
                   .drain = gang.id(),
                   .text = fmt::format("paused, since the store has outgrown the cap of {} in {}; "
                                       "raise that to {}, and run `gangway drains resume`",
                                       format_bit_rate(cap), rack,
                                       format_bit_rate(reserves.lowest_cap(rack)))};
    });
  }
}

}  // namespace gangway::control
