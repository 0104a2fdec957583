#include "control/requests/accepted_store.h"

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
  for (const auto& [host, dispute] : ledger.disputes.all()) {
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
  for (const auto& [host, dispute] : ledger.disputes.all()) {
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
           mark.hosts() != ledger.hosts_digest() &&
           !(are_comparable(mark, latest) && is_later(reached, mark));
  };
  const proto::StoreMark* awaited = ledger.former.find(kFormerStore);
  if (awaited != nullptr && (awaited->hosts() == kUnknownHosts || is_rival(*awaited))) return true;
  return std::ranges::any_of(ledger.disputes.all(), [&](const auto& entry) {
    return is_rival(entry.second.record.mark());
  });
}

// It shows that hosts were missing, whatever an administrator has said.
bool has_unknown_host_come(const ledger::Ledger& ledger) {
  return std::ranges::any_of(ledger.disputes.all(), [&](const auto& entry) {
    return entry.second.record.has_mark() && !entry.second.record.accepted() &&
           ledger.hosts.find(entry.first) == nullptr;
  });
}

}  // namespace

Task<> mark_stale_starts(ClusterView& cluster, std::string host) {
  const auto& guests = cluster.ledger.guests;
  for (const std::string& name : Names(cluster.ledger.guests_of(host))) {
    co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      const proto::GuestRecord* guest = guests.find(name);
      if (guest == nullptr || guest->owner() != host || !guest->definition().has_libvirt() ||
          guest->state() != proto::GuestRecord::BOOTING) {
        return {};
      }
      ledger::Effect marked{.guest = *guest};
      marked.guest->mutable_restart()->set_stale_instance(guest->instance());
      cluster.records.stage(transaction, name, guests.revision(name), marked);
      return {};
    });
  }
}

Task<uint64_t> await_former_hosts(ClusterView& cluster) {
  const auto& former = cluster.ledger.former;
  uint64_t hosts = 0;
  co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    former.require_readable(std::string(kLatestMark));
    const proto::StoreMark* known = former.find(kLatestMark);
    proto::StoreMark latest = latest_disputed(cluster.ledger);
    hosts = known != nullptr ? known->hosts() : 0;
    if (latest.hosts() == 0) return {};  // there is none, or an earlier release has written it
    const bool is_new_loss =
        known == nullptr || latest.losses() > known->losses() ||
        (latest.losses() == known->losses() && latest.store() != known->store());
    // A host that was off may bring an older mark, even one of an earlier loss.
    if (!is_new_loss && !is_later(latest, *known)) latest = *known;
    const bool is_in_doubt = has_rival(cluster.ledger, latest);
    if (is_in_doubt) latest.set_hosts(kUnknownHosts);
    former.renew(transaction, kLatestMark, latest);
    former.renew(transaction, ledger::kReachedByTwo, reached_by_two(cluster.ledger, latest));
    if (is_new_loss)
      former.renew(transaction, ledger::kAcceptedAt, cluster.ledger.lineage.latest());
    if (is_new_loss || is_in_doubt || latest.hosts() != hosts ||
        has_unknown_host_come(cluster.ledger))
      former.renew(transaction, kFormerStore, latest);
    hosts = latest.hosts();
    return {};
  });
  co_return hosts;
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
