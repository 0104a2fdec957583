#include "control/fleet/outgrown_caps.h"

#include "control/state/reserves.h"
#include "control/state/routes.h"
#include "etcd/room_limit.h"

namespace gangway::control {

Task<> pause_outgrown(ClusterView& cluster, std::string rack, std::vector<proto::Gang> gangs) {
  for (const proto::Gang& gang : gangs) {
    co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      auto [drain, revision] = value_at(cluster.ledger.drains.readable(), gang.id());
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

Task<bool> publish_room_limit(ClusterView& cluster, std::optional<uint64_t> room) {
  const std::string key = etcd::kRoomLimitKey;
  std::optional<std::string> value;
  if (room) value = std::to_string(etcd::largest_database_within(*room));
  etcd::Transaction transaction;
  transaction.expect[key] = 0;
  etcd::Outcome read = co_await cluster.ledger.etcd.transact(transaction);
  if (read.found[key].value == value.value_or("")) co_return true;
  transaction.expect[key] = read.found[key].revision;
  transaction.writes[key] = value;
  co_return co_await cluster.term.write(std::move(transaction));
}

}  // namespace gangway::control
