#include "agent/domains/rules.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/names.h"
#include "ledger/rules/domains.h"
#include "page/digest.h"

namespace gangway::agent {

using ledger::RunDecision;
using proto::GuestRecord;

// Each change of owner begins an epoch. So a record from a backup shows no departure.
static bool is_later(const GuestRecord& record, const proto::DomainNote& note) {
  return note.epoch() == 0 || record.epoch() > note.epoch();
}

InstanceFate fate_of_instance(const DomainInstance& instance, const GuestRecord* record,
                              const proto::DomainNote* note, const ledger::Self& self) {
  // A store that has lost the record cannot say whether a paused instance is the only one.
  if (record == nullptr) {
    return instance.alive && instance.held ? InstanceFate::kLeave : InstanceFate::kForget;
  }
  // The deletion of a record ends no domain, and this is no spare copy. If it is still paused, an
  // administrator may have started it elsewhere since.
  if (instance.has_stayed && instance.alive && instance.held)
    return instance.runs ? InstanceFate::kRelease : InstanceFate::kUnmanaged;
  const RunDecision decision = ledger::may_run(*record, self, instance.id);
  if (decision != RunDecision::kEnd) {
    if (!instance.alive) return InstanceFate::kForget;
    return decision == RunDecision::kKeep ? InstanceFate::kKeepPaused : InstanceFate::kLeave;
  }
  if (instance.managed) return InstanceFate::kForget;
  const bool was_the_guest = note != nullptr && note->instance() == instance.id;
  if (!was_the_guest) {
    if (instance.arrived) return InstanceFate::kDestroy;  // the spare copy of an aborted move
    // The notes have been lost, or the record is of another domain with the same name.
    return instance.held && instance.alive ? InstanceFate::kUnmanaged : InstanceFate::kForget;
  }
  const bool same_life = record->first_instance() == note->first_instance();
  const bool is_own = same_life && record->owner() == self.host;
  if (instance.held) {
    // Unless it is only being taken up again, the guest may have run elsewhere since this pause.
    const bool is_current = is_own && record->state() == GuestRecord::FOUND;
    return is_current ? InstanceFate::kRelease : InstanceFate::kDestroy;
  }
  const bool has_left =
      same_life && !is_own && is_later(*record, *note) && record->state() != GuestRecord::FAILED;
  return has_left ? InstanceFate::kDestroy : InstanceFate::kForget;
}

DefinitionFate fate_of_definition(const IdleDefinition& definition, const proto::DomainNote& note,
                                  const GuestRecord* record, const ledger::Self& self) {
  const bool same_life = record != nullptr && record->first_instance() == note.first_instance();
  if (same_life && record->owner() == self.host) return DefinitionFate::kWait;
  const bool is_only = definition.has_lost_track ||
                       (record != nullptr && record->only_definition().host() == self.host &&
                        record->only_definition().first_instance() == note.first_instance());
  if (definition.active) {
    // Somebody has started it or moved it here, or else libvirt has not yet seen its process end.
    const bool runs_here = record != nullptr && record->also_runs_on() == self.host;
    const bool has_left = same_life || definition.is_leftover || is_only;
    return has_left && !runs_here ? DefinitionFate::kWait : DefinitionFate::kRelease;
  }
  if (is_only && definition.exists) return DefinitionFate::kKeep;
  if (same_life && record->uncommitted().awaits_arrival()) return DefinitionFate::kWait;
  // What others have written is never deleted. They may have moved the domain back, and stopped it.
  const bool may_be_newest = definition.is_redefined || (same_life && !is_later(*record, note));
  const auto removal = may_be_newest ? DefinitionFate::kDisarm : DefinitionFate::kUndefine;
  if (same_life) {
    // With the same instance it has gone nowhere: this host has another name than it had.
    if (record->state() == GuestRecord::RUNNING)
      return record->instance() == note.instance() ? DefinitionFate::kWait : removal;
    return record->state() == GuestRecord::FAILED ? DefinitionFate::kDisarm : DefinitionFate::kWait;
  }
  // It has come back and stopped, since no record has it elsewhere. So it keeps its autostart.
  if (record == nullptr && definition.is_leftover && definition.is_redefined &&
      note.boot_id() == self.boot_id) {
    return DefinitionFate::kRelease;
  }
  if (!note.given_up()) return definition.is_leftover ? removal : DefinitionFate::kDisarm;
  // It was stopped here, so this may be its only definition.
  if (note.boot_id() == self.boot_id) return DefinitionFate::kRelease;
  return record == nullptr && !definition.is_leftover ? DefinitionFate::kAutostart
                                                      : DefinitionFate::kDisarm;
}

bool has_newest_definition(const proto::DomainNote* note, const GuestRecord& record) {
  if (note == nullptr || note->first_instance() != record.first_instance()) return false;
  // An earlier release did not record where it last ran. That is the host that has lost it.
  const std::string& home = record.restart().home();
  if (record.last_run() == 0 && !home.empty() && home != record.owner()) return false;
  return note->instance() != 0 &&
         (record.last_run() == note->instance() || record.last_run() == note->last_run());
}

bool was_booting(const proto::DomainNote& note, const GuestRecord& record) {
  return note.instance() == 0 && note.first_instance() == record.first_instance() &&
         note.last_run() != 0 && note.last_run() == record.last_run();
}

proto::ChangeGuest take_up_request(const std::string& name, const ledger::Self& self,
                                   guest::DomainHost::Description found, bool is_guarded) {
  proto::ChangeGuest change;
  change.set_guest(name);
  proto::ChangeGuest::TakeUp& request = *change.mutable_take_up();
  request.set_boot_id(self.boot_id);
  request.set_saved(found.saved.SerializeAsString());
  proto::GuestDefinition& definition = *request.mutable_definition() = std::move(found.definition);
  definition.set_name(name);
  definition.mutable_libvirt()->set_autostart(found.saved.autostart());
  definition.mutable_libvirt()->set_lists_boot_needs(true);
  definition.mutable_libvirt()->set_starts_unasked(found.saved.autostart() && !is_guarded);
  constexpr size_t kRoomForDigest = 16;
  // Without a record it would be in no list, and nobody would hear that it had been lost.
  if (definition.ByteSizeLong() + kRoomForDigest > ledger::kMaxDefinitionBytes) {
    proto::LibvirtDomain& domain = *definition.mutable_libvirt();
    domain.clear_needs();
    domain.clear_needs_of_moves_alone();
    domain.clear_seen();
    domain.clear_boot_needs();
    domain.set_obstacle("it has too many files to list; shorten its disks' backing chains");
  }
  definition.mutable_libvirt()->set_digest(
      page::hash_text(definition.SerializeAsString() + request.saved()));
  return change;
}

std::string unique_name(const proto::LibvirtDomain& domain) {
  constexpr size_t kUuidDigits = 8;
  std::string name = domain.name().substr(0, 63 - 1 - kUuidDigits);
  std::ranges::replace_if(
      name, [](char letter) { return !is_name(std::string{'a', letter}); }, '_');
  name.erase(0, name.find_first_not_of("._-"));
  // UUIDs that a script has made may differ only at one end.
  uint32_t digits = 0;
  for (const char letter : domain.uuid()) digits = digits * 31 + letter;
  return fmt::format("{}-{:08x}", name.empty() ? "domain" : name, digits);
}

}  // namespace gangway::agent
