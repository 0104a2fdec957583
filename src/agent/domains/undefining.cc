// How the DomainReconciler removes the definition of a domain that has left.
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
  return stamp != 0 && !is_known && note.instance() != 0;
}

Task<> DomainReconciler::undefine(std::string guest, std::string uuid) {
  const Listing undefining(undefining_, guest);
  const std::string kept =
      co_await libvirt_.run([&](DomainHost& host) { return host.undefine(uuid); });
  if (!kept.empty())
    notices_.add(guest, "undefined", "it has left this host; a copy is in " + kept);
}

}  // namespace gangway::agent
