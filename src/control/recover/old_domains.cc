#include "control/recover/old_domains.h"

#include <ranges>

#include "ledger/rules/domain_moves.h"
#include "ledger/rules/upgrade.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using proto::GuestRecord;

constexpr size_t kWritesAtOnce = 100;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kProbationPoll = 50ms;

// A new record has its move's id for a first instance.
bool is_old(const GuestRecord& guest) {
  const uint64_t move = guest.move().id() | guest.uncommitted().move().id();
  return guest.definition().has_libvirt() && (move == 0 || move != guest.first_instance());
}

bool is_moving(const GuestRecord& guest) { return guest.has_move() || guest.has_uncommitted(); }

std::vector<GuestRecord> old_records(const Records& records) {
  std::vector<GuestRecord> found;
  for (const auto& [name, stored] : records.ledger.guests.readable()) {
    if (is_old(stored.record)) found.push_back(stored.record);
  }
  return found;
}

proto::OldDomainRecord lost_fields_of(const GuestRecord& guest) {
  proto::OldDomainRecord old;
  old.ParseFromString(guest.SerializeAsString());
  return old;
}

// Why the record does not show which host has the domain, or an empty text.
std::string doubt_about(const Records& records, const GuestRecord& guest) {
  constexpr int kMigrated = 3;
  const proto::OldDomainRecord old = lost_fields_of(guest);
  if (is_moving(guest)) return "it was moving when the backup was made";
  if (guest.state() == GuestRecord::DELETING) return "its record was being deleted";
  if (guest.state() == GuestRecord::BOOTING && old.restart().home() != guest.owner())
    return "it was being restarted on " + guest.owner();
  if (!old.also_runs_on().empty() || old.restart().origin() == kMigrated)
    return "others had migrated it from " + guest.owner();
  const proto::PowerRecord& power = value_at(records.ledger.power.readable(), guest.owner()).record;
  if (guest.restart().has_from_backup() ||
      (power.has_from_backup() && power.boot_id() == guest.boot_id())) {
    return "its record was from a backup";
  }
  return "";
}

void stage_verdict(const Records& records, etcd::Transaction& to, const std::string& host,
                   const GuestRecord& guest) {
  proto::MoveRecord move = ledger::tombstone(ledger::upgrade_move_id(host, guest.first_instance()),
                                             guest.definition().name(), host, unix_ms());
  move.set_destination(host);
  proto::Verdict& verdict = *move.mutable_domain();
  *verdict.mutable_definition() = ledger::definition_for_verdict(guest);
  verdict.set_keeper(guest.owner());
  verdict.add_unsettled(host);
  const proto::OldDomainRecord old = lost_fields_of(guest);
  verdict.set_source_is_fenced(
      host == guest.owner() && guest.definition().libvirt().manager().empty() &&
      !old.definition().libvirt().starts_unasked() && !old.restart().is_unguarded());
  records.ledger.moves.overwrite(to, ledger::move_name(move.id()), move);
  const bool is_booting =
      guest.state() == GuestRecord::BOOTING || guest.starting() == GuestRecord::BOOTING;
  if (!is_booting || host != guest.owner()) return;
  move.set_id(ledger::held_upgrade_move_id(host, guest.instance()));
  records.ledger.moves.overwrite(to, ledger::move_name(move.id()), move);
}

// Stages each name, in transactions that are full or have an event.
Task<> write_each(
    ClusterView& cluster, std::vector<std::string> names,
    std::function<std::optional<Event>(etcd::Transaction&, const std::string&)> stage) {
  for (size_t next = 0; next < names.size();) {
    etcd::Transaction transaction;
    std::optional<Event> event;
    while (next < names.size() && !event && transaction.writes.size() < kWritesAtOnce)
      event = stage(transaction, names[next++]);
    if (!co_await cluster.term.write(std::move(transaction), event))
      throw Error(Error::kUnknown, "a record has just changed");
  }
}

std::vector<std::string> names_in(const auto& table) {
  const auto names = std::views::keys(table.readable());
  return {names.begin(), names.end()};
}

// A leftover outlasts the record of a domain that was shut down where it had gone. But a record
// that is only unreadable may have been in doubt.
Task<> convert_leftovers(ClusterView& cluster) {
  const Records& records = cluster.records;
  std::map<uint64_t, GuestRecord> lives;
  for (const GuestRecord& guest : old_records(records)) lives[guest.first_instance()] = guest;
  const auto stage = [&](etcd::Transaction& to, const std::string& name) -> std::optional<Event> {
    records.old_leftovers.erase(to, name, records.old_leftovers.revision(name));
    const std::string host = name.substr(0, name.find('/')), life = name.substr(name.find('/') + 1);
    const auto [entry, is_gone] = lives.try_emplace(std::strtoull(life.c_str(), nullptr, 16));
    GuestRecord& guest = entry->second;
    guest.set_first_instance(entry->first);
    if (is_gone) guest.mutable_definition()->set_name(life);
    if (guest.owner().empty() && !records.ledger.guests.unreadable().empty()) return {};
    if (guest.owner() != host && doubt_about(records, guest).empty())
      stage_verdict(records, to, host, guest);
    return {};
  };
  co_await write_each(cluster, names_in(records.old_leftovers), stage);
}

std::optional<Event> stage_record(const Records& records, etcd::Transaction& to,
                                  const std::string& name) {
  const auto& [guest, revision] = value_at(records.ledger.guests.readable(), name);
  if (!is_old(guest)) return {};
  records.ledger.guests.erase(to, name, revision);  // its saved definition stays
  Event event{.kind = "upgrade", .subject = name};
  if (const std::string doubt = doubt_about(records, guest); !doubt.empty()) {
    event.text = fmt::format(
        "{}, so no host starts it; find out which has it, and run `gangway vm settle {} --on HOST`",
        doubt, name);
    return event;
  }
  stage_verdict(records, to, guest.owner(), guest);
  if (guest.state() == GuestRecord::RUNNING && guest.starting() == GuestRecord::RUNNING) return {};
  event.text = fmt::format(
      "it was not known to run, and Gangway no longer restarts domains; start it with virsh on {}, "
      "or see `gangway vm definition --help`",
      guest.owner());
  return event;
}

bool has_old_records(const Records& records) {
  return !old_records(records).empty() || !records.old_leftovers.readable().empty() ||
         !records.old_take_ups.readable().empty();
}

// An old control daemon would erase the verdicts, and let old hosts start domains. A silent host
// may return with one, so each must answer in this protocol.
Task<> require_upgraded(net::Network& network, std::map<std::string, std::string> addresses) {
  for (const auto& [host, address] : addresses) {
    net::ConnectionPtr answered;
    if (address.empty() || co_await try_await(network.dial(host, address), answered)) {
      throw Error(Error::kUnknown,
                  "the control host {} does not answer with this release; upgrade or remove it",
                  host);
    }
    answered->close("it has answered");
  }
}

Task<> convert(ClusterView& cluster, OtherControls others) {
  const Records& records = cluster.records;
  co_await require_upgraded(cluster.network, others());
  co_await cluster.ledger.cache.catch_up();
  co_await refuse_old_moves(records);
  co_await convert_leftovers(cluster);  // first, since they are judged by the records
  co_await write_each(cluster, names_in(cluster.ledger.guests),
                      std::bind_front(stage_record, std::cref(records)));
  const auto erase = [&](etcd::Transaction& to, const std::string& host) -> std::optional<Event> {
    records.old_take_ups.erase(to, host, records.old_take_ups.revision(host));
    return {};
  };
  co_await write_each(cluster, names_in(records.old_take_ups), erase);
}

}  // namespace

Task<> refuse_old_moves(const Records& records) {
  const auto is_old_move = [](const auto& entry) {
    return is_old(entry.second.record) && is_moving(entry.second.record);
  };
  for (; !ledger::has_lost_decisions(records.ledger); co_await sleep(kProbationPoll)) {
    const auto& guests = records.ledger.guests.readable();
    const auto found = std::ranges::find_if(guests, is_old_move);
    if (found == guests.end()) co_return;
    if (ledger::is_on_probation(records.ledger)) continue;
    throw Error(Error::kInvalid,
                "the earlier release is still moving {}. Let that release finish or cancel its "
                "drain, and then upgrade. If this store is from a backup, delete its record {}",
                found->first, records.ledger.guests.key(found->first));
  }
}

Task<> convert_old_domains(ClusterView& cluster, OtherControls others) {
  for (std::string complaint; !cluster.term.over() && has_old_records(cluster.records);) {
    co_await refuse_old_moves(cluster.records);
    if (const auto error = co_await try_await(convert(cluster, others))) {
      if (std::exchange(complaint, error->what()) != error->what())
        spdlog::warn("the upgrade of the domains' records waits: {}", complaint);
      co_await sleep(kRetryInterval);
    }
  }
}

}  // namespace gangway::control
