#include "agent/domains/unlisted.h"

#include <spdlog/spdlog.h>

#include "agent/domains/rules.h"
#include "base/names.h"
#include "ledger/rules/domains.h"

namespace gangway::agent {
namespace {

using guest::DomainHost;
using proto::Restart;

constexpr Duration kRetryInterval = 1s;

}  // namespace

Task<> UnlistedDomains::find_unseen() {
  std::set<std::string> uuids;
  co_await blocking().run([&] {
    uuids = notes_.unseen();
    for (const auto& [uuid, boot_id] : notes_.early_guards()) uuids.insert(uuid);
  });
  for (const std::string& uuid : uuids) {
    spawn("listing a lost domain", [this, uuid]() -> Task<> {
      while (co_await try_await(choose_name(uuid))) co_await sleep(kRetryInterval);
    });
  }
}

// As for a domain that runs. Only a host that names a record's UUID is told of it, so a namesake
// shows only when this domain is reported.
Task<> UnlistedDomains::choose_name(std::string uuid) {
  const auto all = co_await libvirt_.run([](DomainHost& host) { return host.list(); });
  const auto listed = std::ranges::find(all, uuid, &DomainHost::Listed::uuid);
  if (listed == all.end()) {
    co_return co_await blocking().run([&] {
      notes_.clear_unseen(uuid);
      notes_.clear_early_guard(uuid);
    });
  }
  if (listed->active) co_return;
  proto::LibvirtDomain domain;
  domain.set_uuid(uuid);
  domain.set_name(listed->name);
  const std::string unique = unique_name(domain);
  const bool is_plain = is_name(domain.name()) && !co_await ledger_.confirm(unique);
  const std::string guest = is_plain ? domain.name() : unique;
  unseen_[guest] = {uuid, unique};
  reconcile_soon_(guest);
}

Task<UnlistedDomains::Record> UnlistedDomains::list(std::string guest, Record record) {
  if (unseen_.contains(guest)) co_await list_unseen(guest, record);
  if (ledger_.unfenced().former_mark()) co_await list_former(guest, record);
  co_return record;
}

void UnlistedDomains::on_note_erased(const std::string& uuid) {
  for (const auto& [guest, unseen] : unseen_) {
    if (unseen.uuid == uuid) reconcile_soon_(guest);
  }
}

Task<> UnlistedDomains::list_unseen(std::string guest, Record& record) {
  const auto [uuid, unique] = unseen_.at(guest);
  const bool is_marked = co_await blocking().run([&] { return notes_.unseen().contains(uuid); });
  const auto guards = co_await blocking().run([&] { return notes_.early_guards(); });
  const bool is_guarded = guards.contains(uuid);
  // The fate of that note decides whether the start still counts.
  if ((is_marked || is_guarded) && notes_.find(uuid) != nullptr) co_return;
  const uint64_t deletion = ledger::id_of_deletion(uuid);
  const bool is_deleted =
      (is_marked || is_guarded) && co_await ledger_.unfenced().has_leftover(deletion);
  if (is_guarded) co_await end_early_guard(uuid, guards.at(uuid), record, is_deleted);
  if (is_deleted) {
    co_await blocking().run([&] { notes_.clear_unseen(uuid); });
    spawn("tidying the store", ledger_.unfenced().remove_leftover(deletion));
  } else if (is_marked && co_await report(guest, uuid, Restart::UNSEEN, record) && record) {
    if (record->definition().libvirt().uuid() != uuid && guest != unique) {
      unseen_[unique] = {uuid, unique};
      reconcile_soon_(unique);
    } else if (record->restart().origin() == Restart::MIGRATED && ledger::is_down(*record)) {
      // That record goes once every host has answered.
      spawn("listing a lost domain", [this, guest]() -> Task<> {
        co_await sleep(kRetryInterval);
        reconcile_soon_(guest);
      });
      co_return;
    } else {
      co_await blocking().run([&] { notes_.clear_unseen(uuid); });
    }
  }
  unseen_.erase(guest);
}

// libvirt's autostart has been refused, if the guard is from an earlier boot. This makes up for it,
// unless the domain may be another host's by now.
Task<> UnlistedDomains::end_early_guard(std::string uuid, std::string boot_id, const Record& record,
                                        bool is_deleted) {
  using proto::GuestRecord;
  if (is_deleted) co_await libvirt_.run([&](DomainHost& host) { host.clear_autostart(uuid); });
  co_await blocking().run([&] { notes_.clear_early_guard(uuid); });
  const ledger::Self& self = ledger_.self();
  const bool is_free = !record || (record->owner() == self.host && record->also_runs_on().empty() &&
                                   record->state() != GuestRecord::BOOTING &&
                                   record->state() != GuestRecord::DELETING);
  if (is_deleted || !is_free || boot_id == self.boot_id) co_return;
  const auto start = [&](DomainHost& host) { host.start_if_autostart(uuid); };
  if (const auto error = co_await try_await(libvirt_.run(start))) spdlog::warn("{}", error->what());
}

// If the accepted store has known the domain, an administrator has deleted its record.
Task<> UnlistedDomains::list_former(std::string guest, Record& record) {
  std::vector<std::pair<std::string, uint64_t>> lost;
  for (const auto& [uuid, note] : notes_.all()) {
    if (note.guest() == guest && note.boot_id() != ledger_.self().boot_id && !note.given_up() &&
        note.instance() != 0 && !settled_.contains(uuid)) {
      lost.emplace_back(uuid, note.first_instance());
    }
  }
  for (const auto& [uuid, first_instance] : lost) {
    const bool is_repeated = record && record->restart().origin() == Restart::OTHER_STORE &&
                             record->first_instance() != first_instance;
    if ((!record || is_repeated) && !notes_.was_stopped(uuid) &&
        !co_await ledger_.unfenced().has_leftover(first_instance)) {
      co_await report(guest, uuid, Restart::OTHER_STORE, record);
    }
    settled_.insert(uuid);
  }
}

// Returns false if the domain is not Gangway's to start.
Task<bool> UnlistedDomains::report(std::string guest, std::string uuid, Restart::Origin origin,
                                   Record& record) {
  auto found = co_await libvirt_.run([&](DomainHost& host) {
    auto stopped = host.describe_stopped(uuid);
    if (!stopped) return stopped;
    if (!stopped->definition.libvirt().manager().empty() || host.has_managed_save(uuid)) {
      notes_.clear_unseen(uuid);
      stopped.reset();
    }
    return stopped;
  });
  if (!found) co_return false;
  const ledger::Self& self = ledger_.self();
  proto::ChangeGuest change = take_up_request(guest, self, *found, /*is_guarded=*/true);
  change.mutable_take_up()->set_lost(origin);
  record = co_await ledger_.ask(std::move(change));
  if (!record || record->owner() != self.host || record->restart().origin() != origin ||
      record->definition().libvirt().uuid() != uuid || record->last_run() == 0) {
    co_return true;
  }
  // With this note the domain is guarded, and is booted from this host's own definition.
  proto::DomainNote note;
  note.set_guest(guest);
  note.set_first_instance(record->first_instance());
  note.set_instance(record->last_run());
  note.set_boot_id(self.boot_id);
  co_await blocking().run(
      [&] { notes_.set_stamp(uuid, {note.first_instance(), note.instance(), found->stamp}); });
  co_await notes_.write(uuid, note, DomainNotes::Permit::kLeave);
  co_return true;
}

}  // namespace gangway::agent
