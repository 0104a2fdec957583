#include "ledger/server/ledger.h"

#include "base/lists.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/fetches.h"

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

}  // namespace

std::string move_name(uint64_t id) { return fmt::format("{:016x}", id); }

Ledger::Ledger(etcd::Client& etcd) : etcd(etcd) {
  guests.observe([this](const std::string& name, const proto::GuestRecord* before,
                        const proto::GuestRecord* after) {
    if (after && cache.revision() == 0) found_guests_at_ = lineage.opened_revision();
    for (const std::string& host : before ? hosts_named_by(*before) : std::vector<std::string>()) {
      const auto entry = guests_by_host_.find(host);
      entry->second.erase(name);
      if (entry->second.empty()) guests_by_host_.erase(entry);
    }
    for (const std::string& host : after ? hosts_named_by(*after) : std::vector<std::string>()) {
      guests_by_host_[host].insert(name);
    }
  });
  hosts.observe([this](const std::string& name, const auto* before, const auto* after) {
    if ((before == nullptr) != (after == nullptr)) hosts_digest_ ^= hash_of(name);
  });
  moves.observe([this](const std::string& name, const auto* before, const auto* after) {
    if (after != nullptr) ++destinations_[{after->gang(), after->destination()}];
    if (before != nullptr) {
      const auto entry = destinations_.find({before->gang(), before->destination()});
      if (--entry->second == 0) destinations_.erase(entry);
    }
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
         (lost != nullptr && lost->hosts() != hosts_digest_);
}

int64_t Ledger::clock_ms() const { return (now() - clock_began_) / 1ms; }

const std::set<std::string>& Ledger::guests_of(std::string_view host) const {
  static const std::set<std::string> kNone;
  const auto found = guests_by_host_.find(absl::string_view(host.data(), host.size()));
  return found == guests_by_host_.end() ? kNone : found->second;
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
  if (effect.guest) guests.put(to, guest, revision, *effect.guest);
  if (effect.remove) guests.erase(to, guest, revision);
  if (effect.saved_domain || effect.remove)
    to.writes[saved_domain_key(guest)] = effect.saved_domain;
  proto::Leftover leftover;
  leftover.set_exists(true);
  if (!effect.new_leftover.empty())
    to.writes[leftovers.key(effect.new_leftover)] = leftover.SerializeAsString();
  if (!effect.former_owner.empty()) {
    const auto key_for = [&](const std::string& host) {
      return leftovers.key(leftover_name(host, effect.guest->first_instance()));
    };
    to.writes[key_for(effect.former_owner)] = leftover.SerializeAsString();
    to.writes[key_for(effect.guest->owner())] = std::nullopt;
  }
  if (!effect.withdrawn_leftover.empty())
    to.writes[leftovers.key(effect.withdrawn_leftover)] = std::nullopt;
  // While the guest's record shows a move as open, nobody has written its outcome.
  if (effect.move) moves.overwrite(to, move_name(effect.move->id()), *effect.move);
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
