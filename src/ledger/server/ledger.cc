#include "ledger/server/ledger.h"

#include "base/lists.h"
#include "ledger/rules/domain_moves.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/fetches.h"
#include "ledger/rules/rack_identity.h"

namespace gangway::ledger {
namespace {

// It is the same in every process, and in every release.
uint64_t hash_of(std::string_view name) {
  uint64_t hash = 0;
  for (const unsigned char letter : name) {
    hash = (hash ^ letter) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 29;
  }
  return hash;
}

using NamesByHost = absl::node_hash_map<std::string, std::set<std::string>>;

void reindex(NamesByHost& index, const std::string& name, const auto& before, const auto& after) {
  for (const std::string& host : before) {
    index[host].erase(name);
    if (index[host].empty()) index.erase(host);
  }
  for (const std::string& host : after) index[host].insert(name);
}

const std::set<std::string>& names_of(const NamesByHost& index, std::string_view host) {
  static const std::set<std::string> kNone;
  const auto found = index.find(absl::string_view(host.data(), host.size()));
  return found == index.end() ? kNone : found->second;
}

void index_spelling(NamesByHost& index, const std::string& name, bool is_in_use) {
  const std::vector<std::string> identity{rack_identity(name)}, none;
  reindex(index, name, identity, is_in_use ? identity : none);
}

const auto& unsettled_ends(const proto::MoveRecord* move) {
  return (move != nullptr ? *move : proto::MoveRecord::default_instance()).domain().unsettled();
}

std::vector<std::string> uuid_in(const proto::MoveRecord* move) {
  if (move == nullptr || !move->has_domain()) return {};
  return {move->domain().definition().libvirt().uuid()};
}

}  // namespace

std::string move_name(uint64_t id) { return fmt::format("{:016x}", id); }

Ledger::Ledger(etcd::Client& etcd) : etcd(etcd) {
  guests.observe([this](const std::string& name, const proto::GuestRecord* before,
                        const proto::GuestRecord* after) {
    if (after && cache.revision() == 0) found_guests_at_ = lineage.opened_revision();
    reindex(guests_by_host_, name, before ? hosts_named_by(*before) : std::vector<std::string>(),
            after ? hosts_named_by(*after) : std::vector<std::string>());
  });
  hosts.observe([this](const std::string& name, const auto* before, const auto* after) {
    if ((before == nullptr) != (after == nullptr)) names_digest_ ^= hash_of(name);
    for (const proto::HostRecord* host : {before, after}) {
      if (host != nullptr) hosts_digest_ ^= hash_of(host->rack() + "/" + name);
    }
    libvirt_hosts_ += int{after && after->has_libvirt()} - int{before && before->has_libvirt()};
    if (after && after->has_libvirt() && cache.revision() == 0)
      found_guests_at_ = lineage.opened_revision();
    const auto rack_of = [](const proto::HostRecord* host) {
      return host != nullptr ? std::vector{host->rack()} : std::vector<std::string>();
    };
    reindex(hosts_by_rack_, name, rack_of(before), rack_of(after));
    for (const proto::HostRecord* host : {before, after}) {
      if (host != nullptr)
        index_spelling(racks_by_identity_, host->rack(), !hosts_in(host->rack()).empty());
    }
  });
  places.observe([this](const std::string& name, const auto*, const proto::PlaceRecord* after) {
    index_spelling(places_by_identity_, name, after != nullptr);
  });
  moves.observe([this](const std::string& name, const auto* before, const auto* after) {
    if (after != nullptr) ++destinations_[{after->gang(), after->destination()}];
    if (before != nullptr) {
      const auto entry = destinations_.find({before->gang(), before->destination()});
      if (--entry->second == 0) destinations_.erase(entry);
    }
    reindex(unsettled_by_host_, name, unsettled_ends(before), unsettled_ends(after));
    reindex(moves_by_domain_, name, uuid_in(before), uuid_in(after));
    winding_down_.erase(name);
    if (after != nullptr && is_winding_down(*after)) winding_down_.insert(name);
  });
  clocks.observe([this](const std::string&, const auto* before, const proto::SteadyClock* after) {
    if (after == nullptr) return;
    // Only the wall clock can say how old the record is that a new daemon finds.
    const int64_t age = before != nullptr ? 0 : unix_ms() - after->unix_ms();
    clock_began_ =
        now() - (after->ms() + std::clamp<int64_t>(age, 0, 2 * kClockInterval / 1ms)) * 1ms;
  });
}

bool Ledger::awaits_former_hosts() const {
  const proto::StoreMark* lost = former.find(kFormerStore);
  return former.unreadable().contains(kFormerStore) ||
         (lost != nullptr && !has_hosts_of(lost->hosts()));
}

int64_t Ledger::clock_ms() const { return (now() - clock_began_) / 1ms; }

const std::set<std::string>& Ledger::hosts_in(std::string_view rack) const {
  return names_of(hosts_by_rack_, rack);
}

std::set<std::string> Ledger::spellings_of(const std::string& rack) const {
  const std::string identity = rack_identity(rack);
  std::set<std::string> names = names_of(places_by_identity_, identity);
  for (const auto& [name, entry] : places.unreadable()) {
    if (rack_identity(name) == identity) names.insert(name);
  }
  std::erase_if(names, [&](const std::string& name) { return hosts.find(name) != nullptr; });
  const std::set<std::string>& with_hosts = names_of(racks_by_identity_, identity);
  names.insert(with_hosts.begin(), with_hosts.end());
  names.insert(rack);
  return names;
}

const std::set<std::string>& Ledger::guests_of(std::string_view host) const {
  return names_of(guests_by_host_, host);
}

const std::set<std::string>& Ledger::unsettled_moves_of(std::string_view host) const {
  return names_of(unsettled_by_host_, host);
}

const proto::MoveRecord* Ledger::last_move_of(std::string_view uuid) const {
  const proto::MoveRecord* last = nullptr;
  for (const std::string& name : names_of(moves_by_domain_, uuid)) {
    const proto::MoveRecord* move = moves.find(name);
    if (move && (!last || last->decided_unix_ms() < move->decided_unix_ms())) last = move;
  }
  return last;
}

std::string Ledger::unreadable_record_about(const std::string& host) const {
  for (const auto& [name, entry] : guests.unreadable()) {
    if (!entry.replaced || has(hosts_named_by(*entry.replaced), host) ||
        entry.value.find(host) != std::string::npos) {
      return guests.key(name);
    }
  }
  // Nobody can say which rack these hosts are in.
  if (!hosts.unreadable().empty()) return hosts.key(hosts.unreadable().begin()->first);
  if (!disputes.unreadable().empty()) return disputes.key(disputes.unreadable().begin()->first);
  return "";
}

void Ledger::stage(etcd::Transaction& to, std::string_view guest, Revision revision,
                   const Effect& effect) const {
  guests.expect(to, guest, revision);
  const Effect whole = with_verdict(effect);
  if (whole.guest) guests.put(to, guest, revision, *whole.guest);
  if (whole.remove) guests.erase(to, guest, revision);
  if (whole.saved_domain)
    to.writes[saved_domain_key(whole.guest->definition().libvirt())] = whole.saved_domain;
  // While the guest's record shows a move as open, nobody has written its outcome.
  if (whole.move) moves.overwrite(to, move_name(whole.move->id()), *whole.move);
}

Task<bool> Ledger::write(Term term, etcd::Transaction transaction) {
  elections.expect(transaction, kCoordinator, static_cast<Revision>(term));
  const etcd::Outcome outcome = co_await lineage.transact(std::move(transaction));
  co_await cache.reach(outcome.revision);
  if (!outcome.succeeded && Term{elections.revision(kCoordinator)} != term) {
    throw Error(Error::kConflict, "this control host is no longer the coordinator");
  }
  co_return outcome.succeeded;
}

Task<bool> Ledger::write(Term term, std::string guest, Revision revision, Effect effect) {
  etcd::Transaction transaction;
  stage(transaction, guest, revision, effect);
  return write(term, std::move(transaction));
}

}  // namespace gangway::ledger
