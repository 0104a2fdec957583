#include "control/fleet/accepted_store.h"

#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using ledger::kFormerStore;
using ledger::kLatestMark;

// A digest that no store has, so only an administrator ends the wait for it.
constexpr uint64_t kUnknownHosts = ~uint64_t{0};

bool is_later(const proto::StoreMark& a, const proto::StoreMark& b) {
  return std::pair(a.losses(), a.revision()) > std::pair(b.losses(), b.revision());
}

proto::StoreMark latest_disputed(const ledger::Ledger& ledger) {
  proto::StoreMark latest;
  for (const auto& [host, dispute] : ledger.disputes.readable()) {
    const proto::StoreMark& mark = dispute.record.mark();
    if (mark.hosts() != 0 && is_later(mark, latest)) latest = mark;
  }
  return latest;
}

bool are_comparable(const proto::StoreMark& a, const proto::StoreMark& b) {
  return a.losses() == b.losses() && a.accepted_in() == b.accepted_in();
}

// The latest mark, of the same loss as `latest`, that two hosts have reached, now or at an earlier
// acceptance. One is not enough, since a host that has been taken over can claim any revision.
proto::StoreMark reached_by_two(const ledger::Ledger& ledger, const proto::StoreMark& latest) {
  std::vector<proto::StoreMark> marks;
  for (const auto& [host, dispute] : ledger.disputes.readable()) {
    if (are_comparable(dispute.record.mark(), latest)) marks.push_back(dispute.record.mark());
  }
  std::ranges::sort(marks, is_later);
  const proto::StoreMark second = marks.size() >= 2 ? marks[1] : proto::StoreMark();
  const proto::StoreMark* known = ledger.former.find(ledger::kReachedByTwo);
  const bool is_kept =
      known != nullptr && are_comparable(*known, latest) && is_later(*known, second);
  return is_kept ? *known : second;
}

// Whether a mark that may be the latest has hosts that neither `latest` nor this store has. One of
// another loss or restore may be: the store that counted more may have been given up for the one
// before.
bool has_rival(const ledger::Ledger& ledger, const proto::StoreMark& latest) {
  const proto::StoreMark reached = reached_by_two(ledger, latest);
  const auto is_rival = [&](const proto::StoreMark& mark) {
    return mark.hosts() != 0 && mark.hosts() != latest.hosts() &&
           !ledger.has_hosts_of(mark.hosts()) &&
           !(are_comparable(mark, latest) && is_later(reached, mark));
  };
  const proto::StoreMark* awaited = ledger.former.find(kFormerStore);
  if (awaited != nullptr && (awaited->hosts() == kUnknownHosts || is_rival(*awaited))) return true;
  return std::ranges::any_of(ledger.disputes.readable(), [&](const auto& entry) {
    return is_rival(entry.second.record.mark());
  });
}

// It shows that hosts were missing, whatever an administrator has said.
bool has_unknown_host_come(const ledger::Ledger& ledger) {
  return std::ranges::any_of(ledger.disputes.readable(), [&](const auto& entry) {
    return entry.second.record.has_mark() && !entry.second.record.accepted() &&
           ledger.hosts.find(entry.first) == nullptr;
  });
}

// Returns the digest of the lost store's hosts.
uint64_t stage_loss(const ledger::Ledger& ledger, etcd::Transaction& transaction) {
  const auto& former = ledger.former;
  former.require_readable(std::string(kLatestMark));
  const proto::StoreMark* known = former.find(kLatestMark);
  proto::StoreMark latest = latest_disputed(ledger);
  const uint64_t hosts = known != nullptr ? known->hosts() : 0;
  if (ledger::is_restored(ledger))
    former.renew(transaction, ledger::kAcceptedAt, ledger.lineage.latest());
  if (latest.hosts() == 0) return hosts;  // there is none, or an earlier release has written it
  const bool is_new_loss = ledger::is_of_new_loss(ledger, latest);
  // A host that was off may bring an older mark, even one of an earlier loss.
  if (!is_new_loss && !is_later(latest, *known)) latest = *known;
  const bool is_in_doubt = has_rival(ledger, latest);
  if (is_in_doubt) latest.set_hosts(kUnknownHosts);
  former.renew(transaction, kLatestMark, latest);
  former.renew(transaction, ledger::kReachedByTwo, reached_by_two(ledger, latest));
  if (is_new_loss) former.renew(transaction, ledger::kAcceptedAt, ledger.lineage.latest());
  if (is_new_loss || is_in_doubt || latest.hosts() != hosts || has_unknown_host_come(ledger))
    former.renew(transaction, kFormerStore, latest);
  return latest.hosts();
}

std::string or_insist(const std::string& awaited, const proto::GuestRecord& guest) {
  return fmt::format("{}; if you are sure that no host runs it or will, run `gangway vm reboot {}`",
                     awaited, guest.definition().name());
}

}  // namespace

std::string store_name(uint64_t id) { return fmt::format("{:016x}", id); }

void add_disputes(const ClusterView& cluster, api::Status& status) {
  const ledger::Ledger& ledger = cluster.ledger;
  const auto add = [&](const std::string& host, const proto::StoreMark& mark) {
    api::StoreDispute& dispute = *status.add_disputes();
    dispute.set_host(host);
    dispute.set_store_id(store_name(mark.store()));
  };
  for (const auto& [host, stored] : ledger.disputes.readable()) {
    if (stored.record.has_mark() && !stored.record.accepted()) add(host, stored.record.mark());
  }
  if (status.disputes().empty() && ledger::is_restored(ledger) && !ledger::is_on_probation(ledger))
    add(cluster.network.identity().name, ledger.lineage.latest());
}

std::string awaited_after_new_store(const ClusterView& cluster, const proto::GuestRecord& guest,
                                    bool is_insisted) {
  const std::string& name = guest.definition().name();
  for (const auto& [host, stored] : cluster.ledger.hosts.readable()) {
    const auto& unmanaged = stored.record.unmanaged_guests();
    const bool is_named = has(unmanaged, name);
    const bool may_be_left_out = unmanaged.size() >= ledger::kMaxUnmanagedNames && !is_insisted;
    if (!(is_named || may_be_left_out) || cluster.fencing.is_known_off(host)) continue;
    // That was the guest's own host under another name, in the boot with which it was lost.
    if (host != guest.owner() && stored.record.boot_id() == guest.boot_id() &&
        cluster.racks.unreachable(host) && !cluster.fencing.evidence(guest).empty()) {
      continue;
    }
    const std::string awaited =
        fmt::format("{} to end {}; see `gangway status`{}", host,
                    is_named ? "its own copy" : "its unmanaged guests",
                    cluster.racks.live(host) ? "" : ", or forget that host if it no longer exists");
    return is_named ? awaited : or_insist(awaited, guest);
  }
  for (const auto& [host, dispute] : cluster.ledger.disputes.readable()) {
    if (is_insisted || !(dispute.record.accepted() || dispute.record.was_silent()) ||
        cluster.fencing.is_known_off(host))
      continue;
    return or_insist(host + " to tell the accepted store what it runs", guest);
  }
  // Such a record may say either of those things.
  const auto& unreadable = cluster.ledger.disputes.unreadable();
  if (!unreadable.empty() && !is_insisted) {
    const std::string key = cluster.ledger.disputes.key(unreadable.begin()->first);
    return or_insist(fmt::format("the store's unreadable record {} to be repaired", key), guest);
  }
  return "";
}

// A backup knows nothing of the hosts that were added after it, and the guest may have gone there.
std::string awaited_of_unknown_hosts(const ClusterView& cluster, const proto::GuestRecord& guest) {
  const uint64_t later = guest.restart().from_backup().hosts();
  if (later == 0 || cluster.ledger.has_hosts_of(later)) return "";
  return or_insist(
      "the accepted store to have the same hosts as the one that was lost; one that was added "
      "after the backup may be silent",
      guest);
}

uint64_t former_hosts(const ledger::Ledger& ledger) {
  etcd::Transaction unused;
  return stage_loss(ledger, unused);
}

Task<> await_former_hosts(ClusterView& cluster) {
  co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    stage_loss(cluster.ledger, transaction);
    return {};
  });
}

Task<> stop_awaiting_former_hosts(ClusterView& cluster, Event event) {
  const auto& former = cluster.ledger.former;
  co_await cluster.term.change([&](etcd::Transaction& transaction) {
    if (former.find(kFormerStore) != nullptr ||
        former.unreadable().contains(std::string(kFormerStore))) {
      former.renew(transaction, kFormerStore, {});
      transaction.writes[former.key(kFormerStore)] = std::nullopt;
    }
    return event;
  });
}

std::string why_former_hosts_are_awaited(const Records& records) {
  if (!records.ledger.awaits_former_hosts()) return "";
  return "the store that was lost had other hosts than this one, and one may stand there; start "
         "every host's daemon, or see `gangway store accept --help`";
}

}  // namespace gangway::control
