// How the DomainReconciler replaces a definition, and settles that of a domain that has left.
#include <spdlog/spdlog.h>

#include "agent/domains/reconciler.h"
#include "agent/domains/rules.h"
#include "ledger/rules/domains.h"

namespace gangway::agent {
namespace {

using guest::DomainHost;

// Keeps a name in a set for as long as it lives.
class Listing {
 public:
  Listing(std::multiset<std::string>& set, const std::string& name)
      : set_(set), entry_(set.insert(name)) {}
  Listing(const Listing&) = delete;
  ~Listing() { set_.erase(entry_); }

 private:
  std::multiset<std::string>& set_;
  const std::multiset<std::string>::iterator entry_;
};

}  // namespace

// Commands for a moving domain wait for its job, which ends with the source's copy. They would then
// succeed on the stopped domain, and never reach the guest. So the definition goes in the same
// step, even one that was edited too late to follow the guest. A copy of it is kept.
Task<> DomainReconciler::destroy(std::shared_ptr<guest::LocalGuest> instance,
                                 const Record& record) {
  const std::string uuid = instance->definition().libvirt().uuid();
  const proto::DomainNote* found = notes_.find(uuid);
  std::string kept;
  bool is_edited = false;
  if (found != nullptr && found->instance() == instance->instance() && instance->vmm().is_held()) {
    const proto::DomainNote note = *found;
    IdleDefinition definition;
    const auto prepare = [&]() -> Task<> {
      if (!record || record->first_instance() != note.first_instance())
        definition.is_leftover = co_await ledger_.unfenced().has_leftover(note.first_instance());
      co_await libvirt_.run([&](DomainHost& host) {
        is_edited = is_redefined(host, uuid, note);
        if (fate_of_definition(definition, note, record ? &*record : nullptr, self_) ==
            DefinitionFate::kUndefine)
          kept = host.prepare_to_undefine(uuid);
      });
    };
    co_await try_await(prepare());  // else it is undefined later
  }
  // A drain may have called this host safe if both the copy and its definition have gone already.
  std::optional<Listing> undefining;
  if (!kept.empty() || instance->vmm().is_alive())
    undefining.emplace(undefining_, instance->name());
  instance->vmm().set_undefines(!kept.empty());
  co_await guests_.destroy(instance);
  if (kept.empty()) co_return;
  if (co_await libvirt_.run([&](DomainHost& host) { return host.stamp_of(uuid); }) != 0) co_return;
  notices_.add(instance->name(), "undefined", "it has left this host; a copy is in " + kept);
  if (!is_edited) co_return;
  notices_.add(instance->name(), "kept",
               "its definition was changed here after its move's pause, and may be newer than the "
               "one that the guest has now; compare that with the copy in " +
                   kept);
}

bool DomainReconciler::is_redefined(DomainHost& host, const std::string& uuid,
                                    const proto::DomainNote& note) const {
  const DomainNotes::Stamp known = notes_.stamp(uuid);
  const uint64_t stamp = host.stamp_of(uuid);
  const bool is_known = known.first_instance == note.first_instance() && known.stamp == stamp;
  // With no instance in the note, Gangway was writing the definition itself.
  return stamp != 0 && !is_known && (note.instance() != 0 || note.is_spare());
}

// Keeps other hosts from booting the store's older definition, until this one has been published.
// A start ends the marks beside the disks, so the ledger must hear before it.
Task<> DomainReconciler::tell_if_redefined(const proto::GuestRecord& record,
                                           const proto::DomainNote& note) {
  const proto::LibvirtDomain& domain = record.definition().libvirt();
  const auto compare = [&](DomainHost& host) { return is_redefined(host, domain.uuid(), note); };
  if (!co_await libvirt_.run(compare)) co_return;
  proto::ChangeGuest change;
  change.set_guest(record.definition().name());
  change.mutable_outdated()->set_instance(record.instance());
  change.mutable_outdated()->set_digest(domain.digest());
  change.mutable_outdated()->set_reason("it was changed before its host went down");
  co_await ledger_.ask(std::move(change));
}

// A define that has failed can make libvirt forget a domain that runs. The next would make a second
// domain, which is shut off and could be started.
Task<> DomainReconciler::require_known_to_libvirt(std::string uuid) {
  for (const auto& each : co_await libvirt_.run([](DomainHost& host) { return host.list(); })) {
    if (each.uuid == uuid && each.active) co_return;
  }
  if (const auto instance = guests_.domain(uuid); instance && instance->vmm().is_alive()) {
    throw Error(Error::kConflict,
                "its QEMU runs, but libvirt has forgotten it; restart libvirtd on this host");
  }
}

Task<> DomainReconciler::replace_definition(const proto::GuestRecord& record,
                                            const proto::SavedDomain& saved, bool has_begun,
                                            bool is_native) {
  const std::string& uuid = record.definition().libvirt().uuid();
  // An arriving domain is transient until now, and others may have defined it meanwhile. Theirs is
  // the newer definition.
  const bool was_vacant = notes_.was_vacant(uuid, record.instance());
  // Another host has chosen that size, and libvirt would start it without looking at the room.
  const uint64_t room = record.definition().memory_bytes() + guests_.room();
  bool was_defined = false;
  bool is_disarmed = false;
  std::string kept;
  co_await libvirt_.run([&](DomainHost& host) {
    was_defined = was_vacant && host.complete(uuid, saved, has_begun);
    if (!was_defined) kept = is_native ? host.define_native(uuid, saved) : host.define(uuid, saved);
    is_disarmed = saved.autostart() && host.clear_autostart_above(uuid, room);
    // The ledger has yet to hear of theirs, so no stamp matches.
    const uint64_t stamp =
        was_defined ? 0 : host.stamps_of_active(record.definition().libvirt()).definition;
    notes_.set_stamp(uuid, {record.first_instance(), record.instance(), stamp});
  });
  if (was_defined) {
    notices_.add(record.definition().name(), "kept",
                 "it was defined here as it arrived, and keeps that definition; its source keeps a "
                 "copy of the earlier one");
  }
  if (!kept.empty()) {
    notices_.add(record.definition().name(), saved.persistent() ? "redefined" : "undefined",
                 "it has come here with its own definition; this host's earlier one is in " + kept);
  }
  if (is_disarmed) {
    notices_.add(record.definition().name(), "kept",
                 "it has no autostart now, since its next boot would take more memory than this "
                 "host has left");
  }
}

Task<> DomainReconciler::undefine(std::string guest, std::string uuid) {
  const std::string kept =
      co_await libvirt_.run([&](DomainHost& host) { return host.undefine(uuid); });
  if (!kept.empty())
    notices_.add(guest, "undefined", "it has left this host; a copy is in " + kept);
}

Task<> DomainReconciler::settle_definition(std::string uuid, const Record& record) {
  if (notes_.find(uuid) == nullptr) co_return;
  const proto::DomainNote note = *notes_.find(uuid);
  const std::string& guest = note.guest();
  const uint64_t lost_track = ledger::id_of_lost_track(note.first_instance());
  IdleDefinition definition;
  if (!record || record->first_instance() != note.first_instance()) {
    definition.is_leftover = co_await ledger_.unfenced().has_leftover(note.first_instance());
    if (!definition.is_leftover && !note.given_up())
      definition.has_lost_track = co_await ledger_.unfenced().has_leftover(lost_track);
  }
  definition.exists = false;
  co_await libvirt_.run([&](DomainHost& host) {
    for (const auto& domain : host.list()) {
      definition.exists |= domain.uuid == uuid;
      definition.active |= domain.uuid == uuid && domain.active;
    }
    definition.is_redefined = is_redefined(host, uuid, note);
  });
  const DefinitionFate fate =
      fate_of_definition(definition, note, record ? &*record : nullptr, self_);
  if (fate == DefinitionFate::kWait) co_return;
  if (fate == DefinitionFate::kKeep) co_return co_await keep_only_definition(uuid, note);
  if (fate == DefinitionFate::kUndefine) {
    // If it has gone already, a drain may have called this host safe, which must stay true.
    std::optional<Listing> undefining;
    if (definition.exists) undefining.emplace(undefining_, guest);
    co_await undefine(guest, uuid);
  } else if (fate == DefinitionFate::kDisarm && definition.exists) {
    spdlog::warn("it may have been started elsewhere, so it has no autostart here now: guest={}",
                 guest);
    co_await libvirt_.run([&](DomainHost& host) { host.clear_autostart(uuid); });
    if (definition.is_redefined && (definition.is_leftover || record)) {
      notices_.add(guest, "kept",
                   "this host's definition may be newer than the one that the guest has elsewhere. "
                   "It stays here, without autostart; compare the two");
    } else {
      notices_.add(guest, "kept",
                   "it is not started here, and has no autostart now, since the ledger cannot say "
                   "that it runs nowhere else. If it does not, start it with virsh");
    }
  }
  // Others may have started it again. If it may run elsewhere, that start is out of date.
  co_await notes_.erase(uuid,
                        fate == DefinitionFate::kRelease || fate == DefinitionFate::kAutostart);
  unlisted_.on_note_erased(uuid);
  // If this fails, the store only keeps a few bytes for nothing.
  if (!note.given_up())
    spawn("tidying the store", ledger_.unfenced().remove_leftover(note.first_instance()));
  if (definition.has_lost_track)
    spawn("tidying the store", ledger_.unfenced().remove_leftover(lost_track));
  if (!record && note.boot_id() != self_.boot_id)
    spawn("tidying the store", ledger_.unfenced().remove_leftover(ledger::id_of_deletion(uuid)));
  if (fate != DefinitionFate::kAutostart) co_return;
  co_await libvirt_.run([&](DomainHost& host) { host.start_if_autostart(uuid); });
}

Task<> DomainReconciler::keep_only_definition(std::string uuid, proto::DomainNote note) {
  if (note.is_only_definition()) co_return;
  notices_.add(note.guest(), "kept",
               "it was migrated on before its destination had defined it. Its definition stays "
               "here, and cannot be started, until Gangway has seen the guest stop, or defined "
               "where it runs");
  note.set_is_only_definition(true);
  co_await notes_.write(uuid, note, DomainNotes::Permit::kWithdraw);
}

}  // namespace gangway::agent
