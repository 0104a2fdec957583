// How the DomainReconciler replaces a definition, and removes that of a domain that has left.
#include "agent/domains/reconciler.h"
#include "agent/domains/rules.h"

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
  const Listing undefining(undefining_, instance->name());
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

Task<> DomainReconciler::replace_definition(const proto::GuestRecord& record,
                                            const proto::SavedDomain& saved) {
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
    was_defined = was_vacant && host.complete(uuid, saved);
    if (!was_defined) kept = host.define(uuid, saved);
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
  const Listing undefining(undefining_, guest);
  const std::string kept =
      co_await libvirt_.run([&](DomainHost& host) { return host.undefine(uuid); });
  if (!kept.empty())
    notices_.add(guest, "undefined", "it has left this host; a copy is in " + kept);
}

}  // namespace gangway::agent
