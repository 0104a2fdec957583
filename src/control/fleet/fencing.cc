#include "control/fleet/fencing.h"

namespace gangway::control {
namespace {

constexpr Duration kRetryInterval = 250ms;
constexpr Duration kAnswerTimeout = 5s;
constexpr Duration kReturnWait = 5s;
constexpr Duration kKnockTimeout = 200ms;  // it delays each answer about a drain with a dead host

}  // namespace

const proto::PowerRecord& Fencing::power_of(const std::string& host,
                                            const std::string& boot_id) const {
  const auto* power = ledger_.power.find(host);
  return power != nullptr && power->boot_id() == boot_id ? *power
                                                         : proto::PowerRecord::default_instance();
}

const proto::PowerRecord& Fencing::power_of(const std::string& host) const {
  return power_of(host, value_at(ledger_.hosts.readable(), host).record.boot_id());
}

std::string Fencing::evidence(const std::string& host, const std::string& boot_id) const {
  const auto* record = ledger_.hosts.find(host);
  if (record == nullptr) return "";
  if (record->boot_id() != boot_id) return host + " has rebooted";
  return racks_.unreachable(host) ? power_of(host, boot_id).evidence() : "";
}

bool Fencing::is_known_off(const std::string& host) const {
  if (!racks_.unreachable(host)) return false;
  const proto::PowerRecord& known = power_of(host);
  // A host that has disputed the store since then had power.
  const auto& [dispute, disputed_at] = value_at(ledger_.disputes.readable(), host);
  const bool is_refuted =
      dispute.has_mark() && !dispute.accepted() && disputed_at > ledger_.power.revision(host);
  return known.by_administrator() && !known.lapsed() && !is_refuted;
}

etcd::Revision Fencing::restarted_at() const {
  const std::string name(etcd::kRestartedKey.substr(ledger_.former.key("").size()));
  return std::max(ledger_.former.revision(name),
                  value_at(ledger_.former.unreadable(), name).revision);
}

bool Fencing::is_confirmed_since_restart(const std::string& host) const {
  return is_known_off(host) && ledger_.power.revision(host) > restarted_at();
}

bool Fencing::is_unseen_since_restart(const std::string& host) const {
  return ledger_.hosts.revision(host) < restarted_at() && !racks_.live(host) &&
         !heard_.contains(host) && !is_confirmed_since_restart(host);
}

Task<bool> Fencing::is_off_now(std::string host) {
  if (!is_known_off(host)) co_return false;
  if (!co_await knock(host)) co_return !term_.over() && is_known_off(host);
  if (!std::exchange(boots_[host].has_power_again, true)) boots_[host].changed = now();
  co_return false;
}

void Fencing::note_boot(const std::string& host) {
  const std::string& id = value_at(ledger_.hosts.readable(), host).record.boot_id();
  if (Boot& boot = boots_[host]; boot.id != id)
    boot = {.id = id, .changed = boot.id.empty() ? Time::min() : now()};
}

Task<> Fencing::await_return(std::string host) {
  note_boot(host);
  const auto is_over = [&] {
    return racks_.live(host) || now() >= boots_[host].changed + kReturnWait;
  };
  co_await term_.until(is_over, 2 * kReturnWait);
}

// This path depends on neither the rack's leader nor the host's daemon.
Task<bool> Fencing::knock(std::string host) {
  return network_.knock(host, value_at(ledger_.hosts.readable(), host).record.address(),
                        kKnockTimeout);
}

// A host counts as live for some seconds after it has lost power, so this asks the host itself.
Task<bool> Fencing::answers(std::string host) {
  proto::AskLastWork question;
  question.add_hosts(host);
  question.set_name_hosts(true);
  const std::string rack = records_.rack_of(host);
  const auto reply = co_await racks_.ask<proto::LastWork>(rack, question, kAnswerTimeout);
  co_return has(reply.answered(), host);
}

Task<> Fencing::confirm_off(std::string host, std::string boot_id, std::string actor,
                            bool is_lasting) {
  co_await term_.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    const auto* record = ledger_.hosts.find(host);
    if (record == nullptr || record->boot_id() != boot_id) return {};
    if (is_lasting ? stays_off(host) : is_confirmed_since_restart(host)) return {};
    proto::PowerRecord known = power_of(host);
    known.set_boot_id(boot_id);
    known.set_evidence(fmt::format("{} confirmed that {} is off", actor, host));
    known.set_by_administrator(true);
    known.set_stays_off(is_lasting);
    known.set_unix_ms(unix_ms());
    known.clear_lapsed();
    ledger_.power.put(transaction, host, ledger_.power.revision(host), known);
    return Event{actor, "confirm-off", host, "",
                 is_lasting ? "has no power, and stays off" : "has no power"};
  });
}

// The host may have been on again in the time that the store lacks, whatever was proven before.
Task<> Fencing::note_backup(std::string host, uint64_t later_hosts) {
  co_await term_.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    const auto* record = ledger_.hosts.find(host);
    if (record == nullptr) return {};
    proto::PowerRecord known = power_of(host);
    known.set_boot_id(record->boot_id());
    known.set_lapsed(!known.evidence().empty());
    known.mutable_from_backup()->set_hosts(later_hosts);
    ledger_.power.put(transaction, host, ledger_.power.revision(host), known);
    return {};
  });
}

// The host is heard from in the very boot that was said to have ended. Its leader's word is not
// enough: after a partition, that may still list a host that has just died.
Task<> Fencing::withdraw_false_proof(std::string host) {
  const auto withdraw = [&]() -> Task<> {
    if (!co_await knock(host) && !co_await answers(host))
      throw Error(Error::kUnknown, "{} does not answer", host);
    co_await ledger_.cache.catch_up();  // it registers a new boot before it is heard from
    co_await term_.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      if (!power_of(host).boot_id().empty() && racks_.live(host))
        ledger_.power.erase(transaction, host, ledger_.power.revision(host));
      return {};
    });
  };
  while (!term_.over() && racks_.live(host) && co_await try_await(withdraw()))
    co_await sleep(kRetryInterval);
}

void Fencing::step(const Changes& changes) {
  for (const auto& host : changes.hosts) {
    note_boot(host);
    if (racks_.live(host)) heard_.insert(host);
    if (!racks_.live(host) || power_of(host).boot_id().empty()) continue;
    term_.start("noting that " + host + " is on",
                [this, host] { return withdraw_false_proof(host); });
  }
}

}  // namespace gangway::control
